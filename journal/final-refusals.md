# Final refusals

## Problem
A client repeats a request after a timeout, and so does a server on its way to the volume's owner. The manifest recorded
the requests that had taken effect, but not those that were refused. So a restore could be refused as in use, and its
first attempt could then arrive and succeed. Seeds 173403 and 182422 showed it, and their fix covered only an attempt that
reaches a later incarnation of the owner.

Directed tests showed the same for every other call (`crates/server/tests/cluster/repeated_requests.rs`). The worst is the
commonest script, "delete, ignore `not_found`, create": the delayed deletion removed the new volume. A refused attach was
started by its hedged duplicate, and a repeated move undid a later one.

## Options
Compared by reasoning.

1. **A deadline in each request.** It compares clocks, and a server can pause between the check and its commit.
2. **Report a refusal as "outcome unknown" after any unanswered attempt.** True, but the caller can do nothing with it,
   and clients other than ours would not do it.
3. **One decision object for each request.** It costs every successful call a round trip, and needs its own collection.
4. **Record the refusal in the object that the request would change.** Chosen. The check and the effect are then one
   compare-and-swap, and a successful call costs nothing more.

## A free name
It has no manifest, or a dead one. Editing the dead one would not do: a creator that has already read it would bind the name
with the old list. So the refusal creates a tombstone and binds the name to it, which makes that creator start again. The
price is one small permanent object for each refused change of a free name.

Refusals have their own list, so that a loop of refused calls cannot push out the keys of successful ones. It holds no
error: a repetition is evaluated again, and gets a generic error only if it would now succeed.

## Moves
A move to any server is recorded by its release. One to a named server is recorded by that server, one round trip after
the clients have resumed: if the release recorded it, a retry would report success when another server had acquired the
volume first.
