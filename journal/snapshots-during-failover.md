# Snapshots during a failover

## Problem

A snapshot request was forwarded to the owner, and repeated on its successor if the owner died. The
successor lacks the unflushed writes of `NAME+TOKEN`, so the call succeeded without a write that had been
acknowledged before it. The checker did not see this, since it excused every unsaved write that a
snapshot lacked, whenever the crash came.

## Options

These were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Refuse if the export token changes during the request | A clean attach or detach changes the token and loses nothing, and so does the failover of an attached volume. A retry on another server reads the new token. |
| Make the client read the token first | Two more store round trips for each fork. The read can itself go to the dying owner and be repeated after the takeover. |
| Store each request before running it | A PUT for each call, which a server that dies within one round trip never completes. |
| Date the loss by the wall clock | A wrong clock would break a promise. |
| After a loss, refuse until a caller names the new token | Breaks every program that takes a snapshot after a failover. |
| Record the loss with a monotonic age, and have retries state their age | Chosen |

## Design

The two functions that write manifests count every change of the token as a loss, unless they know that
the writes are kept. So a new kind of change is a loss by default. An attempt remembers the last loss in the first
manifest that it reads, and its commit requires the same one. A fork compares after its hidden snapshot
exists, because forks with different requests share that snapshot.

That first loss must itself precede the request. It does if the request is younger than half a lease,
since the owner must then have missed a renewal before it. Otherwise the loss must be older than the
request. Each owner adds the time between its commits to the loss's age, which gives a lower bound. The bound stops
growing while the volume has no commits, so a slow request can be refused needlessly.

The lease in that rule is the shortest of the recipient's and those of the owners before the loss, which each
acquisition records. Reading the failed owner's log state would add a GET, and miss an earlier takeover.

A forced attach or detach waits for no lease. In seed 225, a gateway crashed during a request, another
replaced it, and a retry younger than half a lease succeeded. A retry now requires such a loss to be older
than the request. A first attempt does not, or an idle volume could be refused indefinitely; so a crash and a
forced detach that both fall between its receipt and its first manifest read go undetected.

The age is a header because the request identifier is a hash of the query and the body, and because
older servers ignore it there. It omits the time before a server reads the attempt. An expected token
needs neither the age nor the lease, and is exact.

A volume with only write-through connections loses nothing in a takeover, but is refused too. Knowing
that would take a manifest change before the first write-back acknowledgement of each epoch.

The first version named "no loss yet" by an empty option inside the edit's optional condition. MessagePack
encodes both as nil, so a forwarded edit lost its condition at a volume's first loss. The scripted test passed,
because there the caller took the volume over. The stricter checker failed 5 of 400 seeds, and the fault test.

## Equal bytes with a new ETag

An owner took every lost release CAS for its own, applied and then replaced. With SSE-KMS, a manifest that
is put back has a new ETag, so the release and its checkpoint were dropped. Requiring a newer version is
safe, but alone it fences the server and loses the unflushed writes of all its volumes. So a lost CAS
first compares the stored record with the expected one, and repeats with the new ETag if they are equal.
