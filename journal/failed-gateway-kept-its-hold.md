# A failed gateway kept its snapshot's hold

**Found by** an independent test, by a model.

**How it showed.** An ephemeral gateway whose overlay was full exited beside a healthy cluster, and its hold stayed. A sandbox's host never returns to release it.

**Cause.** Only a clean detach released holds, although a failed gateway of a snapshot is never resumed either. A stall timeout had the same effect.

**Fix.** Each end fails the requests first, then releases the holds, and only then reports the error, after which the process exits.

**Cost.** If no server answers, that exit comes up to 4 s later. The clients' errors do not.

**Test.** `failed_gateway_releases_its_hold`.
