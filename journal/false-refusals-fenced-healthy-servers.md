# False refusals of one shard fenced its healthy servers

**Found by** a reading of the failure detector, by a model.

**Symptom.** A shard answered every conditional write with status 412 for 20 s. The servers whose logs it held were then revoked.

**Cause.** After the grace period, a monitor tested the shard with a write that had to be refused, and took that refusal for a working shard.

**Fix.** It now swaps an object beside the log state, and only an applied write counts.

**Test.** `false_refusals_of_one_shard_fence_no_server`.

**Cost.** One object of 16 bytes, which remains if its monitor stops watching during that test.
