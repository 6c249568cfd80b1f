# Unforced requests displaced clients that were between two owners

**Found by** independent tests of the promises and of the gateway, by models.

**Symptom.** Right after a move, an unforced delete, restore or attach succeeded beside a forwarded connection, each
in 2 or 3 of 10 rounds. An unforced detach during a move or a failover ended a running gateway, and lost its unflushed writes.

**Cause.** "In use" was the number of sessions on the current owner. A new owner has none until the clients follow, which
takes an idle forwarder 250 ms and a paused one much longer. An ownerless volume was not checked at all. A detach also checked
before its commit, not in it, and so did the replacement of a rebooted host's attachment.

**Fix.**

- A release stores the volume's connections and their servers in the manifest. The next owner counts each until it has
  followed, its server says that it has ended, that server has exited, or it has been absent for 60 s under the lease, which
  is also the timeout of a silent link. An ownerless volume with such a list is acquired for the check.
- A fixed delay after each move was rejected: it would be too short for a paused forwarder, and needless after a client's close.
- A server cannot call a gateway. So an unforced detach waits until the gateway has been absent for 3 s, or for 25 s if it has
  yet to find this owner, its link timed out, or the lease had a gap. Its commit checks that this absence has not ended.
- A volume that no server can open needs `--force` for a detach, since nothing shows that its gateway is gone.

**Tests.** `use_in_transitions` in the cluster tests, and the simulator's round of the same name.

**Cost.** The manifest gains `connections`, which may be lost, and servers gain the call `FindOpenConnections` from format
version 3. An unforced detach takes up to 3 or 25 s longer. Behind a server that does not answer, the other requests are `unavailable`
for up to 60 s. A move from or to a server of an earlier release has [its own rule](checks-lapsed-during-upgrades.md).
