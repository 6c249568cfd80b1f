# A move got a final refusal in a short store outage

**Found by** an independent test of moves under store faults, by a model.

**How it showed.** While PUTs failed for 3 s, `volume move` without `--to` ended with "no server other than s0 can take volumes", in 3 of 3 runs.

**Cause.** A server without a lease is no target. A drain waited for it, but a move took the empty sample as final.

**Fix.** The move is `unavailable` if a sampled server lacks its lease, so the CLI repeats it.

**Test.** `move_can_be_retried_until_a_target_regains_its_lease` fails without the fix.

**Cost.** If that server never regains its lease, the CLI fails only at its timeout.
