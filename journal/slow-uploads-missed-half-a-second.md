# Slow uploads delayed replicated writes beyond half a second

**Found by** an independent review, by a model, from [an earlier measurement](put-rate.md).

**How it showed.** On 18 noisy servers, the oldest unstored write of a typical server was at most 0.36 to 0.44 s old. In one run, three servers reached 0.59, 0.59 and 1.6 s.

**Cause.** An entry was sent after a fixed 250 ms, however long its encoding and upload took.

**Fix.** Each entry that is stored later than 450 ms after its first record shortens that delay by the excess, to at least 100 ms. Each other one adds up to 5 ms.
The first slow upload, and any of over 400 ms, still misses the bound.

**Test.** `writes_are_stored_within_half_a_second_although_uploads_take_300_ms`, which fails without the fix.

**Cost.** Up to 20 PUTs of entries a second instead of 8, by calculation, while uploads take over 200 ms. It was not measured with real processes.
