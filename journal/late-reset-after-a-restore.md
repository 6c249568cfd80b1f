# A duplicate of `reset-export --after-restore` also reset a later restore

**Found by** an independent test, by a model.

**How it showed.** A volume was restored from another cluster's backup, the names were reset, and a second volume was restored. A duplicate of the reset then admitted a
client of the other cluster to the second volume, where it read older content than its saved write.

**Cause.** The call ignored its idempotency key, and each attempt deleted the markers that it found.

**Fix.** The first attempt stores its markers and the identifier of the bucket's copy under its key, as a `drain` stores its server. Every attempt acts only on those.

**Test.** `repeated_reset_does_not_cover_a_later_restore`.
