# A read of a permanently refused object never ends: open

Found by a model's reading of the code. `read_of_a_permanently_refused_object_fails` shows it.

Store errors, 403 included, must stall I/O without an error, since EIO shuts a filesystem down. Take two histories in which
the store answers 403 for one segment and serves everything else. In the first, an operator repairs the bucket policy or
the KMS key at time T. In the second, nobody does. Until T the server sees the same responses, the first history
forbids an error, and T has no bound. So no timeout keeps the promise, and neither does a rule on error codes: an archived
object can be restored too.

The read therefore still stalls, and the log names the key. It no longer
[stalls other volumes](shared-budgets.md).
