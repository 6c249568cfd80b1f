# A refused change of the settings took effect

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `POST /v1/settings` was refused during an upgrade. The same request shortened the retention afterwards.

**Cause.** The cluster record held only the requests that took effect.

**Fix.** A refusal is recorded in the same list, as the bitwise complement of its identifier. Unlike a new field, that survives a
rewrite of the record by an earlier release.

**Test.** `refused_change_of_the_settings_stays_refused`.

**Cost.** One compare-and-swap for each refusal, which takes one of the list's 256 entries.
