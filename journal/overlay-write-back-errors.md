# An ephemeral attachment returned zeros for flushed writes

**Found by** an independent test of faults in the environment, by a model.

**Symptom.** The overlay was on a thinly provisioned disk that had run out of space. Every `write` succeeded, the
write-back failed, and after the pages' eviction 2,048 flushed blocks read as zeros, with no error.

**Cause.** The overlay trusted whatever its file returned. Linux reports a failed write-back only to a later `fsync`, which
the overlay never calls.

| Option | Result |
|---|---|
| `fdatasync` at each flush | Rejected: an acknowledged write without a flush could still read as zeros. |
| `sync_file_range` after each read, to collect errors | Rejected: it sees only the errors that the filesystem records for that file, and no silent damage. |
| A CRC-32C of each 4 KiB page of the file, in memory | Chosen. A checksum in the file could be lost together with its page. |

A mismatch fails all I/O, as a full disk does. A write to part of a page first verifies the rest.

**Cost.** 1 MiB of memory for each GiB written, a checksum of each page read or written, and up to two page reads for a
write that is not aligned in the file.

**Test.** `content_that_the_file_has_lost_is_an_error`.
