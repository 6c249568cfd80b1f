# A move after a large TRIM paused the volume for its whole checkpoint

**Found by** an independent test of the core, by a model.

**Symptom.** After a discard of 400 GiB, a move stalled reads for 44 to 58 s.

**Cause.** A TRIM counts as one dirty block, so the move skipped the checkpoint that precedes its pause. But a checkpoint reads the map pages of the range.

**Fix.** That checkpoint also runs if the recent writes span more than 256 MiB.

**Test.** `move_checkpoints_a_large_trim_before_its_pause`.

**Cost.** One more checkpoint. The move takes as long as before, and a TRIM during its last preparatory checkpoint still lengthens the pause.
