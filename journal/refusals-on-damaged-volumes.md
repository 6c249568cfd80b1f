# A refused deletion later deleted a recovered volume

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A volume could not be opened after the loss of a log entry. The first attempt of a deletion was delayed, and the
second was refused with `in_use`. After `volume recover` and new writes, the first deleted the volume.

**Cause.** Recording the refusal failed on the damage, and that was ignored, on the assumption that such a volume cannot change.

**Fix.** The refusal is written to the manifest directly, once the owner's logs are closed. If it cannot be recorded, the call
fails with `data_loss`, which is not final.

**Test.** `refused_deletion_of_a_damaged_volume_stays_refused_after_its_recovery`.

**Cost.** One compare-and-swap, as for any other refusal.
