# A client of `NAME` reconnected to older content than it had read

**Found by** an independent test of the core on real processes, by a model.

**Symptom.** One client wrote to `NAME+TOKEN` without a flush, and another read that block through `NAME`. The owner was killed. The reader reconnected, and read the block's earlier value.

**Cause.** `NAME` saved its own writes before their replies, but its reads returned other connections' unsaved ones.

**Fix.** A read or block status of `NAME` saves the writes to its range before its reply. A forwarder tells the owner which connections those are.
Saving all of the volume's writes would make every read wait for an unrelated writer.

**Test.** `data_that_a_client_of_the_bare_name_has_read_survives_a_failover`.

**Cost.** One commit for such a read of unsaved blocks. A range with over 1,024 blocks that no checkpoint covers waits for all of the volume's writes.

**Still open.** During an upgrade, both the owner and the forwarder must run this release: `read_of_a_bare_name_is_saved_by_an_older_owner` is expected to fail.
An upgraded forwarder could send an older owner a flush after each such read. There was no time to build that.
