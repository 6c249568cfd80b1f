# Writers of disjoint ranges were closed after a partition

**Found by** two independent tests, of clients' histories and of a move in a shard's outage, by models.

**Symptom.** Two connections of fio wrote disjoint halves of a volume. Seconds after a network outage of 5 s, the server closed both.

**Cause.** Their writes counted as sent before the outage. The history keeps 2,048 writes, and older ones overlapped everything.

**Fix.** For the older writes, the history keeps the last two writers of each of up to 1,024 regions, whose size doubles with the highest offset.

**Test.** `busy_writers_of_disjoint_ranges_survive_a_partition`.

**Cost.** 48 bytes for each region of a volume with over 2,048 plain writes.

**Limits.** Writers of one region still conflict, and a move carries no regions. `delayed_connection_survives_beside_another_writer` remains expected to fail.
