# An incoming gateway applied an abandoned write over a saved one

**Found by** an independent test, by a model.

**How it showed.** The destination of a migration wrote during a partition, and its client closed. The source continued, and saved another write to that block.
When the partition ended, or a second migration resumed the killed gateway, that gateway took over without a client and applied the old write. A single-writer volume did not prevent it.
The [design of the handover](handover-of-an-attachment.md) had known the smaller effect, that the continued source loses its disk.

**Cause.** The write got a number and a record at once, and any retained write started the handover. The rules for abandoned writes run in the gateway, which never sees the source's writes.

| Option | Verdict |
|---|---|
| Require that the source's write number is the one that the gateway last saw | A partition hides the source's legitimate last writes too, so a completed migration would fail. |
| Cancel the retained write when its connection closes | A killed gateway sees no close, and neither does a resume. |
| **Keep the write in its connection until the handover** | Chosen. It has no number, so it ends with its connection or its process. |
| Hand the attachment back after an unwanted handover | The source has failed its requests by then. |

Only the chosen one was built.

**Fix.** A write of an open connection requests the handover, and its close withdraws the call. A call that has been sent can still apply, so the connection must be seen open
after the handover too. That also covers a write that was still unread in a closed socket. `models/handover.pml` has no error in 321,584 states, and fails without either check.
Since nothing is retained, `attach --force` on another socket has no such write to save. The state of an earlier release with such writes is not resumed unless its handover has taken place.

That protects the data, but not the source's disk, and a kernel device never closes. Three further rules narrow that:

- The call carries the write's age. The owner refuses it if the source has resumed writing over 1 s after that write arrived. It compares two durations, and no clock readings of different hosts.
  Only a write after an idle second counts, and no replayed one, so a source that never stopped still loses. The gateway saves a device's arrival time with its state, within 2 s.
- The owner writes the unchanged manifest before it pauses the volume. Otherwise a call at the start of an outage sent a CAS, which cannot be withdrawn.
- A call whose preparation takes over 5 s fails. A forwarded copy is not cancelled with its caller, and waited for the end of the outage.

An independent test of the first fix, by a model, found three mistakes in these rules:

| Mistake | Effect | Correction |
|---|---|---|
| A copy of the call kept its age while it waited at a forwarder. | After an outage of 6 s, it passed the check, in 12 of 12 volumes. If the direct copy had been refused, both gateways exited. | The forwarder adds its wait, and the owner remembers the gateway that it has refused. |
| The first probe was a proof of ownership, for 50 ms less. | Replicas answer that without the store, and it passes while only PUTs fail. | It is a PUT of the manifest. |
| A stopping gateway looked up a withdrawn handover with a trigger that the previous release ignores. | That server performed the handover. | It first reads whether the source has ended. |

A second independent test, by a model, found that the first correction refused too much. The owner also refused a withdrawn call, whose answer no gateway receives, and recorded that under the
attachment's ID. The next migration through that gateway, or through its resumed process, then got EIO for its first write, in 10 of 12 volumes. The owner now records the latest refused `arrived_at` with the ID,
and refuses only calls up to that time. Equality would not do: a second refusal would replace the record, and admit a late copy of the first call. A later write is judged by its own age.
Both times are readings of one host's `CLOCK_BOOTTIME`, which a resume continues. With a lower clock, as after a reboot, the later write is still refused. A simulated process has a random clock origin,
so the tests in virtual time omit the resume. A call without a trigger is still refused by the ID, since a forwarder of format version 4 drops the trigger from a copy.
`models/handover.pml` is unchanged: it has no refusal, and lets every copy apply at any later time, so its assertions do not depend on this record.

**Cost.** In virtual time, with a store of 50 ms, the first write takes 252 ms instead of 152 ms, or 202 ms with unflushed writes. Reads behind that write on its connection wait too.

**What remained** has its own entries: [a kernel device's write](waiting-write-of-a-kernel-device.md), and [a write before `DISC`](first-write-before-disc.md). They replace the rule of the idle second.

**Tests.** `gateway::handover_triggers`, `resumed_device_does_not_take_the_volume_from_a_continued_source`, and the mutation `write-retained-before-handover`.

## A race in the test with a server of format version 4

`migrations_are_cancelled_and_completed_on_a_server_of_format_4` failed in 3 of 96 parallel runs. Its paused server has already received the request for the handover, and can grant it when it continues,
as the manual says. The write is dropped either way, but the test expected the source to keep the volume. Ending the incoming gateway before the server continues still failed 3 of 169 runs.
The completed migration then used a second volume, which was looser. [A review](review-of-tests-of-format-5.md) replaced that.
