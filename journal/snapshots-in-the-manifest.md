# A snapshot is an entry of the manifest

**Problem.** 40,000 volumes take a snapshot each night, and 85% of them have no owner at that time.

| Option | Requests for a snapshot of an idle volume | Verdict |
|---|---|---|
| A create-only snapshot object, listed by the manifest | GET, CAS to acquire, PUT, CAS to list it and release: 4 round trips | Any upload needs an epoch of its own, so the volume must be acquired. |
| The root in the manifest's snapshot list | GET, CAS: 2 round trips | Chosen. |

These are counts, not measurements; only the second was built. A root is one page location, because
the table of referenced segments hangs off the root page. So a snapshot uploads nothing, and an
ownerless volume needs no acquisition: the CAS is conditioned on a manifest that has no owner.

**Cost.** The list is not paged, so each checkpoint rewrites it. A paged list would make retiring a
snapshot an upload again. The list is limited to 10,000 entries instead.
