# The pin of an abandoned live fork stayed, and lowered `stored_bytes`

**Found by** an independent test, by a model, whose checker compared the reported usage with the bucket.

**How it showed.** Two attempts of one fork of a live volume overlapped, as after a client's timeout. After six such forks and the source's deletion, `stored_bytes` summed to 8.4 of 16.8 MB, also after four runs of `gc`.

**Cause.** A live fork writes its draft while the hidden snapshot is being created, so the draft does not name the pinned snapshot. The collection of the abandoned draft deleted a key that did not exist.
It relied on the parent's collection, which stops at the first required pin of a snapshot. Each remaining pin got a share of the parent's bytes.

**Fix.** The collection of such a draft lists the parent's pins, and deletes those of its own identifier. Deleting the pin in the failed attempt would miss a crash. Reading every child in the parent's collection would cost a request for each fork.

**Test.** `pins_of_abandoned_live_forks_are_collected_beside_required_ones` fails without the fix.

**Cost.** One listing of the parent's pins for each abandoned live fork. A pin whose draft was collected earlier, or that arrives after that collection, stays until the pins before it are stale.
A test of the upgrade, by a model, confirmed that for the pins that `a43bc3ed` had left. `pin_of_a_collected_fork_is_deleted_beside_a_required_one` is expected to fail.
