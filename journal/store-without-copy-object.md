# A corrupt object stalled its readers on a store without digests or CopyObject

**Found by** a model's review of the [proof of damage](wrong-bodies-for-intact-records.md#one-keys-responses-with-sse-kms). In a test, a volume with
a corrupt log entry did not open although the entry's copy was intact.

**Cause.** Where ETags are no digests, the proof needs a CopyObject. Its rejection was an error of the store, so no reader ever saw damage.
A store whose ETags are any deterministic digest, MD5 or not, never gets that request.

**Fix.** If the store rejects the copy, or stores an empty object, the damage counts as unproven. That result is not cached, since a 403 may end.
The object is reported, an entry is restored from its copy, and any other repair waits until an operator restores or deletes the object.

| Rejected option | Why |
|---|---|
| Refuse the store at start | `b6486e6` runs there, and nothing needs the copy until an object is corrupt. |
| Count the damage as proven | A wrong cache entry for one key would again let `recover` discard a saved write. |

**Cost.** Each read of the corrupt object repeats the probes. A manual test used moto behind a proxy that salts ETags and answers CopyObject with 501, and overwrote a running server's
log state. `b6486e6`, which proves nothing, repaired it within 3 s. Now, as before this fix, the volume stalled until that object was deleted. `volume recover` then kept the saved write.

**Tests.** `store_without_digests_or_copy_object_recovers_from_a_corrupt_entry` and `damage_is_unproven_until_copy_object_works`.
