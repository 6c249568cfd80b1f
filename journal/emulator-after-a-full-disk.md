# The emulator failed every write after its disk had been full

**Found by** an independent test, by a model.

**Cause.** After an I/O error, redb fails every transaction until the database is opened again.

**Fix.** An error closes the database, and the next operation opens it.

**Test.** `emulator_recovers_from_a_full_disk`.

**Cost.** A shared lock for each operation, and redb's recovery after each error.
