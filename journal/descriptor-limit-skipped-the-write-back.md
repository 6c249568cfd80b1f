# A detach at the descriptor limit skipped the kernel's write-back

**Found by** an independent test, by a model. Clients used up an agent's descriptors, and a `DELETE` followed a write to a mounted filesystem. The file was missing from the volume,
and the device stayed connected without a gateway. The `DELETE` failed only at the later disconnect, and the `PUT` and `DELETE` that its error advises both succeeded.

**Cause.** The read of the device's `backend` attribute turned every error into "not configured", and an operation on such a device succeeds without an effect.

| Option | Verdict |
|---|---|
| Only report the error | The detach continues after a failed write-back, so the cache would still be discarded. |
| Keep a spare descriptor | Another thread can take it, a child process needs several, and the limit on processes has the same effect. |
| **Wait for the resources, and serve the device meanwhile** | Chosen, and the only one built. |

**Fix.** Only `ENOENT` and `ENODEV` mean absence in sysfs. A device operation repeats its start after `EMFILE`, `ENFILE`, `EAGAIN` or `ENOMEM`: the write-back until a second signal or a forced `DELETE`, and the others for 10 s.

The same mistake was in the choice of a device to resume, the end of a device's socket, the list of connected devices, and the lists of partitions, holders and loop devices. It was also in the search for saved states,
where an unreadable record let a forced attach skip its retained writes, and `host free --all` delete them. These now fail, or assume that the device exists. A record with invalid content still counts as damaged.

Status files, attachment records and the history still count as absent after an error. For the last two that costs a `--force` or a new export name. A process that may not list `/sys/block` has no devices.

**Cost.** A `DELETE` at the limit returns `unavailable` after `--api-timeout`, and continues. One unreadable record fails `host list`. If the write-back's child process starts and then fails, as when it cannot start a thread, the detach
still continues, and reports that error, so `detach_waits_for_the_write_back_if_its_child_process_fails` is expected to fail. Repeating every failed write-back was rejected by reading:
the kernel reports a failed write only once, so the repetition would hide it.

**Tests.** `detach_at_the_descriptor_limit_waits_for_the_write_back` and `unreadable_record_is_neither_skipped_nor_freed`.
