# A false status 416 counted as a truncated object

**Found by** a model's reading of the code, during an independent test of the core.

**Symptom.** A range read that got `InvalidRange` for an intact object returned no bytes. That fails a block's verification, so a client gets EIO instead of a stall.

**Cause.** The status was taken as proof of the object's size.

**Fix.** It counts only if a LIST shows a size that ends before the range. Otherwise it is an invalid response, and is retried.

**Test.** `status_416_proves_a_short_object_only_with_its_listed_size`.

**Cost.** One LIST for each such response.
