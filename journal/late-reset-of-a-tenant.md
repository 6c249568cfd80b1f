# A tenant's refused `reset-export` took effect later

**Found by** an independent test, by a model, which repeated each request with its key.

**How it showed.** The reset got the final `not_found`. The name was then created, written by a client without a token, and restored. A late duplicate of the reset succeeded, and that client reconnected to the restored content.
The duplicate of a successful reset got `not_found` after the volume's deletion.

**Cause.** For a tenant's credential, a lookup of the volume returned its refusal before the request's key was looked up or recorded.

**Fix.** A reset that the name's record lists succeeds at once. Otherwise the lookup is an attempt like any other, whose refusal is recorded in a tombstone or in the archive. The name's record cannot keep it, since it may be another tenant's.

**Test.** `tenants_reset_of_an_export_name_keeps_its_result` fails without the fix.

**Cost.** A few more GETs for a tenant's reset. By reading, an attempt that pauses after its lookup can still follow another attempt's refusal, if the volume is deleted in between.
