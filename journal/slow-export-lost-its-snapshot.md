# A slow export lost its temporary snapshot

**Found by** a reading of the manual, by a model.

**How it showed.** An export that was slower than 1 MiB/s failed, because GC had deleted its snapshot.

**Cause.** The snapshot expired by its age alone. Its owner does not know the clients of a snapshot.

**Fix.** Before the expiry, the collector asks every server whether it has a client of that snapshot.

**Test.** `slow_export_keeps_its_temporary_snapshot`.

**Cost.** A new call between servers, once for each overdue temporary snapshot in a collection. A server that does not answer counts as having no client.
