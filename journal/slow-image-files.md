# Import and export failed on slow files

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The import of a disk with data and then 2 GiB of zeros failed, and so did parallel exports to a slow disk.

**Cause.** File I/O blocked the thread of the NBD connection, and the server closes a connection that stalls within a payload.

**Fix.** File I/O runs on other threads.

**Test.** `other_futures_run_during_a_file_operation`. It covers the mechanism, not a whole copy.

**Cost.** Up to 32 chunks are read or written concurrently, so a rotating disk may seek more.
