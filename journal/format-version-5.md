# Format version 5

**Problem.** Several fixes of version 4's bugs need a stored field or a message that its servers would drop or reject.

| Option | Verdict |
|---|---|
| Add fields with defaults to version 4 | Rejected. A released server drops them at its next CAS, so a rolling upgrade or a rollback would remove a safeguard silently. |
| One version for each fix | Rejected. Each would need a fixture and an upgrade test, although no release lies between them. |
| One version 5, with a `Feature` for each use | Chosen. |

The oldest version of a rolling upgrade stays 3. A cluster that runs the release `a43bc3ed` can still have that version active, while an older server remains.
The activation raises any supported version to the newest in one step, so that needs no further code.

**Cost.** After the activation, the release `a43bc3ed` no longer starts on the bucket. The fixes that need a `Feature` apply only from then on.

**Tests.** `rolling_upgrade_from_format_3_loses_no_write`, `rolling_upgrade_from_format_4_loses_no_write`, and the fixtures of all versions.
