# Writes that wait for the tags of an incoming device

**Problem.** `inflight` omits a write that waits for a tag. So a device with half of its tags in use [does not count as free of writes](unread-writes-of-an-incoming-gateway.md), and a reader with 64 requests in flight
failed a correct migration. A rule that counted completions had lost a saved write, and was withdrawn.

The verdicts are from the source of Linux 6.1: `block/blk-mq-tag.c`, `block/blk-mq-debugfs.c`, `block/blk-sysfs.c` and `lib/sbitmap.c`.

| Option | Verdict |
|---|---|
| Order the write against a probe that the gateway queues | Unsound. Waiters are spread over 8 queues, a new request takes a free tag before any of them, and a woken waiter that finds none joins the end of another queue. A probe can overtake a write any number of times. |
| A higher threshold than half | Unsound. Each 8 completions wake one queue, which may have a single waiter, so about 64 tags can be free beside a waiter. |
| Freeze the queue, by a change of `nr_requests` | Sound, since a freeze awaits the waiters too. But it stalls all reads, and waits uninterruptibly for the write while it holds a lock that a resume needs. |
| More tags | The driver has 128, and only an I/O scheduler allows more requests. A device [must have none](signal-misdirected-a-reply.md). |
| **The kernel's count of waiters, `ws_active` in debugfs** | Chosen. |

**Rule.** A device with many used tags counts as free of writes if that count is 0, it has no scheduler, and `inflight` has no write afterwards. A waiter counts from before its sleep until it runs again, and a write
never completes before the handover. So a sample misses a write only while its thread runs between two of those steps, and a device needs four samples in a row. Without the file or its line, the threshold applies as before.

An unreadable `inflight`, as at the limit of descriptors, had counted as no write. A model found that by reading. It now counts as a possible one, which has no test.

**Open.** The count does not tell reads from writes, and User-mode Linux or a kernel in lockdown has no such file. `reads_that_use_all_tags_and_complete_do_not_prevent_the_handover` is still expected to fail.

**Tests.** `reads_that_use_all_tags_without_waiting_do_not_prevent_the_handover_with_debugfs`, on Linux 6.12. `write_behind_many_slow_reads_does_not_replace_a_later_write_of_the_source` fails with the withdrawn rule, and also runs with debugfs.
