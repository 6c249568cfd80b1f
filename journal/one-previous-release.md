# Rolling upgrades from one release only

## Problem

Servers could share a cluster with the releases of format versions 1 and 2. A model's review counted 42 checks for this in 34
files, each with its own version constant. Upgraded servers also compensated for checks that older ones lacked: they
moved a volume away from an older owner before a guarded snapshot, waited 2 s before an unforced deletion, recorded
provisional content tokens, and inverted endpoint digests.

These compensations tested whether a server was older than the newest format, and not whether it lacked the check. With
format version 4 they would have run against version 3 as well. That would have kept an open bug alive: a deletion was
unavailable for 60 s after an older server exited on a host that drops packets.

## Options

| Option | Result |
|---|---|
| Give each compensation the version that made it unnecessary | Correct, but all 42 checks and two more builds in CI stay, for releases that no cluster runs. |
| Refuse buckets of versions 1 and 2 | The least code, but an old backup would need an intermediate release to open. |
| Convert with a separate command | One more step to forget after a restore, for a conversion that rewrites no data. |
| Convert at the first start, with the old servers stopped | Chosen. One file knows about old servers. |

The conversion activates version 3 and not the newest one, because servers of version 3 may be running on a bucket that
still has version 2. The ordinary activation follows. The `Feature` enum lists what is gated from now on.

Only lease renewals count as evidence that an old server runs. A TCP probe of its address would also find a paused
process, but new servers that start together listen on those same addresses before they are members, and would refuse
each other. So the conversion revokes the old logs instead, which fences a server that was only paused.

## What remains

Tests beside the real previous release show that it needs no compensation: it compares `expected_token`, refuses a name
without a token after an attachment, saves a write that such a name has read, and counts a connection that has yet to
follow a move.

One gap stays. A server that was unreachable for 15 minutes can return between the activation and the rewrite of an idle
manifest, and acquire that volume before it reads the cluster record and exits. Rewriting the manifests first does not
close it, since a frame of the new version is itself the proof of the activation for every server that reads it.
