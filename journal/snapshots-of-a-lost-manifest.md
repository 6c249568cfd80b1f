# One lost manifest took all snapshots of its volume

**Found by** a reading of the manual, and shown by an independent test of the operator's tools, by a model.

**How it showed.** After the loss of an idle volume's manifest, no snapshot could be read, although all segments were intact.

**Cause.** Only the manifest had the snapshots' roots.

## Fix
Each commit that changes the visible snapshots is followed, before its reply, by a compare-and-swap of a copy of them. While the manifest
is damaged, the list, the exports and the forks of snapshots use that copy. A fork's pin then keeps the segments through the volume's
forced deletion.

A crash can separate a commit from its copy. A collector therefore saves the copy before it lists the pins, so the copy names no root
that GC has deleted. That also repairs a damaged copy, and gives one to the volumes of earlier releases. Until then the copy can lack that
commit's change, which no reply has confirmed unless the request was retried.

Rebuilding the manifest from a copy was rejected by reasoning: the head, the owner and the epoch change without the copy, and a stale owner
would break fencing. So the head is still lost with its manifest, with an error.

**Test.** `snapshots_outlast_the_loss_of_their_manifest`.

**Cost.** One object for each volume with snapshots, from format version 3. A GET and a PUT of about the manifest's size, in series, for each
commit that changes snapshots; the volume's I/O does not wait for them. One GET in each collection.
