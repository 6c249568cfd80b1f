# A server whose renewals were all late was never replaced

**Found by** an independent review of [the fix for a saturated store](saturated-store-fenced-healthy-server.md), by a model. No release has it.

**Symptom.** With its PUTs delayed by 1.7 to 3 s, an owner served nothing and kept its volumes, until a gateway failed after 5 minutes.

**Cause.** Each renewal restarted the grace period, although it had expired on arrival.

**Fix.** The period ends only when the server reports that it holds its lease. After it, the monitor revokes the log, since a sealing CAS could
lose against each late renewal.

**Test.** `server_whose_renewals_are_all_late_is_replaced`.

**Cost.** A server whose own link is saturated for more than 16 s loses its volumes, and so the unflushed writes of plain clients.
