# A replaced owner returned a stale write-loss reading

**Found by** the simulator (seeds 109, 355, 577 and 2532 at `b9b88ea`): a snapshot or fork that
began after a failover was refused with "may have lost unflushed writes".

**Cause.** `read_write_loss` asks the owner for the age of the last loss, and the router prefers a
locally open volume. A replaced owner that had not yet detected its fencing answered with its own,
earlier loss. The guard then found another loss in the manifest, and refused the request.

**Fix.** The query names the manifest's epoch, and an owner with an earlier one makes the router retry. The first fix
rejected only a reading with another loss than the manifest's; seed 2031 at `3e7a045` then showed the same refusal in the guard's
own query, for a request without a reading. Returning `Unavailable` there too failed
`replaced_owner_refuses_a_request_that_waited_during_its_pause`, which expects a final answer.

**Cost.** A request to a replaced owner waits until that server rejoins, or for its timeout.

**Test.** `replaced_owner_refuses_no_request_that_follows_the_takeover`, which failed with the first fix alone.
