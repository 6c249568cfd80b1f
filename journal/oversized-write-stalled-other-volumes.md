# A write above the buffer's size stalled all other volumes

**Found by** simulator seed 107540 at `b6486e6`: a request took 142 ms without a fault, against a limit of 108.

**Cause.** The seed has a write buffer of 16 KiB. Its previous round wrote 128 KiB to another volume while the GETs of
one segment failed. That volume's checkpoint needed the segment, and its last retry was still waiting for its backoff when
the next round began. The buffer admits a request above its capacity alone, so the new volume's first write waited for
that retry. With `write_buffer = "1MiB"`, one stalled write of 8 MiB blocked every volume of a server for as long as its fault lasted.

**Fix.** Such a request counts as three quarters of the buffer once it is admitted, so the last quarter still serves other volumes.

A quarter of the seed's 16 KiB is less than one block with its index entry, so the fix cannot help there. Users cannot set
less than 1 MiB. The simulator was wrong to apply its limit for a cluster without faults while a retry of the last fault was
pending, and now waits for the longest backoff, 500 ms, between rounds. The limit is unchanged.

**Cost.** A server with a buffer below 57 MiB can hold a quarter of it beside one oversized request. The default of 256 MiB is unaffected.

**Test.** `stalled_write_above_the_buffer_size_stalls_no_other_volume`, which timed out without the fix.
