# A late attempt of `backup schedule` applied twice

**Found by** an independent test, by a model. After `--keep 1` and `--keep 28`, a duplicate of the first request arrived from a paused server, and set `keep` to 1 again.

**Cause.** The record remembered only its last request, and no refusal.

**Fix.** That request is archived under `requests/~backup-schedule/` before it is replaced and before its reply, and each request consults the archive. A location that one attempt cannot reach is recorded as a
refusal, since another attempt may reach it. A list of requests in the record, as in the cluster's settings, would save a PUT, but a server of format version 4 would drop it.

**Test.** `late_duplicate_of_an_applied_or_a_refused_request_changes_nothing`.
