# The first start on a large restored bucket never ended

Superseded by [One cluster generation instead of rewritten tokens](cluster-generation.md).

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With 40,000 volumes and the emulator's `amazon-s3` profile, the start took 97 s. systemd ends one after 90 s, and the next repeats the work.

**Cause.** The server replaces every token before it reports readiness. It did so in batches of 128, one at a time, each waiting for its slowest request.

**Fix.** While it joins the cluster, it extends systemd's timeout every 5 s. Eight batches of 64 run at once, and the progress is logged. The same case took 28 s, in one run.
Tokens that derive from the marker would let a start resume, but were rejected: two restores of one disk image would get the same ones.

**Test.** `server_extends_its_start_timeout_while_it_replaces_the_tokens`.

**Cost.** If the store fails after the start-up test, `systemctl start` waits for it instead of failing after 90 s.
