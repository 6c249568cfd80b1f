# A timeout of the sector size selection stopped the attach unit

**Found by** a review of the code, by a model.

**How it showed.** The cluster became unavailable after the attach, but before the device was connected. `attach` exited with 1 instead of 75, on which its unit retries.

**Cause.** Errors of the sector size selection were not classified. Nor was the timeout of the detach that follows, which replaces them in a longer outage.

**Fix.** If the selection fails, and the reported error is a stall timeout, the exit code is 75. That includes a stalled read of the volume's header. An ended attachment or a signal still gives 1.

**Test.** `timeout_of_the_sector_size_selection_exits_with_the_retry_code` fails without the fix.

**Cost.** None.
