# Enabling I/O statistics hid a waiting write

**Found by** reading, and shown by an independent test, by a model.

**How it showed.** An incoming device had a write behind 140 stalled reads, all queued with `queue/iostats` at 0. The source saved that block, and `iostats` was set to 1. After the partition the old write replaced the block.

**Cause.** The kernel decides at a request's allocation whether to count it. So `inflight` stayed `0 0`, and the device counted as free of writes.

The verdicts are from reading. Only the last option was built.

| Option | Verdict |
|---|---|
| Distrust `inflight` for good after one sample at 0 | It misses a change during a pause of the gateway, and fails later migrations needlessly. |
| Trust it again once the device has no request | A continuous reader never permits that, and the pause remains. |
| Refuse if the gateway's count exceeds `inflight` | The two are sampled at different times, so a healthy reader would often fail the test. |
| **Each sample also inspects the socket** | Chosen. It needs no memory of the setting. |

**Fix.** The gateway counts the requests that it has read, and the unread ones with `MSG_PEEK`. A write among them ends the samples of that socket. The used tags are the larger of `inflight` and the unanswered requests.
That count omits the replies that are being written, so it never exceeds the kernel's true count, and a device with the default setting has the same samples as before.

With `iostats` at 0, a sample counts if the socket is the device's first, has no unanswered request, and has had no request since the previous sample. So an idle device without `iostats` takes over again.

**Cost.** An addition for each request and for each batch of replies, under locks that were already held, and two `recv` calls every 50 ms until the handover. It was not measured.

**Open.** The driver resends a request of a closed socket only at its timeout, up to 1.7 s after a resume. Until then only `inflight` shows it.

- With `iostats` at 0, no sample counts after a resume or a reload. `disabled_iostats_do_not_prevent_the_handover_after_a_reload` is expected to fail.
- If the write was sent at 0, and `iostats` is 1 at the resume, it still counts as new. `iostats_that_are_enabled_before_a_resume_do_not_hide_a_waiting_write` is expected to fail.
  Ignoring the samples of that period would refuse correct migrations after every resume, with the default setting too.

**Tests.** `write_behind_many_slow_reads_is_ordered_if_iostats_are_enabled_during_its_wait`, `sample_includes_an_unread_modification_behind_unread_reads`, and `disabled_iostats_do_not_prevent_the_handover`, which had been expected to fail.
