# Repeated moves closed the connections of disjoint writers

**Found by** an independent test of the core, by a model. Its script is lost, so both causes are from a reproduction in virtual time.

**Symptom.** With no fault, a move sometimes closed plain connections that wrote different blocks.

**Cause.** A write that has waited 2 s in a move is refused if the new owner lacks the history of the other connections' writes. It was lost in two ways:

- The target imports it before it owns the volume. Every 30 s, a sweep dropped the histories of volumes that the server did not own.
- A request on a third server found the volume ownerless, and acquired it before the target did.

**Fix.** The sweep keeps a history for at least 60 s. A server without the history leaves a released volume with concurrent writers alone
for 2 s. A stopping server that releases such a volume without a target sends the history to the servers of its connections.

**Tests.** `writers_of_disjoint_blocks_survive_concurrent_moves` and
`new_connection_takes_no_volume_of_concurrent_writers_from_the_target_of_a_move`.

**Cost.** If such a handover fails, a server without the history acquires the volume up to 2.5 s later.

**Limits.** The history has 2,048 writes. A write that has waited 2 s is refused if more than these have passed it since.
