# An incomplete restore kept the original's tokens

Superseded by [One cluster generation instead of rewritten tokens](cluster-generation.md).

**Found by** an independent test of backups, by a model.

**How it showed.** A restored backup lacked one object, and a client of the original then read older content with its token.

| Missing object | Cause |
|---|---|
| An index entry | The replacement of tokens lists only the index. |
| A manifest, which is put back later | It skips that volume for good. |
| The marker, beside a lost cache directory | Nothing shows the copy. |

**Open, and not attempted** for lack of time. A fix for the first two could store the copy's identifier in each manifest, and replace the token of one with another identifier at its
acquisition. The third could require a confirmation whenever the marker is missing.

**Tests.** `token_is_refused_after_an_incomplete_restore_*`, expected to fail.
