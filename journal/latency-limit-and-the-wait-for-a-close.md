# The simulator's latency limit failed in one seed of several thousand

**Found by** the seeds of CI, with 108.8 ms against a limit of 108 ms, and 180.8 ms against 180 ms.

**Cause.** The limit of 100 round trips assumes that no request waits for a timer. A gateway's
[wait for a close](abandoned-writes-in-large-buffers-and-gateways.md) is such a timer, of 0.1 s, and was added later.
With the fastest store it used 93% of the limit, so a short queue behind it, or a second wait, failed the seed.
The seed of the first failure shows it. The second failure was not reproduced.

**Why the check was wrong.** The wait is documented. A first write after a silence cannot be told from one that a stalled proxy
has held, and a shorter wait would let more abandoned writes replace saved data.

**Fix.** A request of a gateway's client may take longer by the time in which that gateway waited during it, up to 0.8 s.
The limit of all other requests is unchanged.

**Test.** `connection_waits_for_a_close_once_for_each_silence` bounds the number of waits, which the limit no longer does.

**Measured** on those of about 35,000 seeds that have neither faults nor store errors, to the end of their load. In the six seeds
that came within 10% of the former limit, the slowest request had waited for a close. Without the completed waits, no request used more
than 73% of the limit. Two of the largest remainders were waits that the end of an attachment had cancelled, which now count too.
A third, of 71%, was a flush behind a checkpoint of about 100 segments of one block each.
