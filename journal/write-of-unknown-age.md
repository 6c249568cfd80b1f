# A device's write of unknown age counted as new

**Found by** an independent test, by a model, in two histories. In each, an old write of an incoming kernel device replaced a block that the source had saved 5 s after it.

| History | Why the gateway had no time without a write |
|---|---|
| `queue/iostats` is 0 before the attach, as by a udev rule, and the write waits behind 140 stalled reads. | [No sample counted](disabled-iostats-hid-a-waiting-write.md). That fix's test had disabled `iostats` after the attach. |
| A gateway of format version 4 is killed, the write waits, and this release resumes it. | The state of that release has no such time. |

**Cause.** Without that time, `register_kernel_write` took the present as the write's arrival, with no uncertainty.

| Option | Verdict |
|---|---|
| The start of the process | It is too late for the second history. |
| The last renewal of the resume deadline | It shows that the socket was open, not that the device had no write. |
| **The host's boot** | Chosen. No request of a device precedes it, and the owner's rule and its model are unchanged. |

A new device also records the time before its connect, so that a write in its first 0.2 s has a close bound.

**Cost.** A correct migration is refused if its first write precedes the first four samples after the reload or resume of a gateway of format version 4. The upgrade's instructions postpone migrations.
By itself, the rule would also refuse every migration to a host without `iostats`, which had worked by this mistake. [The samples of the socket](enabled-iostats-hid-a-waiting-write.md) keep those.

**Tests.** `write_behind_many_slow_reads_is_ordered_if_iostats_are_disabled_before_the_attach` and `write_that_waits_since_the_previous_release_does_not_replace_a_later_write`.
`device_of_the_previous_release_takes_over_after_a_reload_or_a_resume` checks that an upgraded device still takes over.
