# Resuming a gateway

A killed gateway failed its mount, and an upgrade needed an unmount. The options below were compared by
reasoning and from the driver's behaviour; only the chosen ones were built.

**Retained writes** are copied into a checksummed ring in a mapped file before they are sent, because a write
number must always have the same content. The heap copy is dropped at the acknowledgement. `pwrite` would add a
system call to each write. Pages are reserved with `fallocate`, since a full tmpfs would raise SIGBUS. The ring also
records a sent `Detach`, which could otherwise arrive after a new process has acknowledged writes. A review
found that a record left by a killed process could stand in for a write that found the tmpfs full; it is now erased.

**Requests in flight** are resent by the kernel only when their timer fires.

| Option | Outcome |
|---|---|
| `NBD_ATTR_TIMEOUT` of 1 s | Every failover would close the socket, and duplicate its writes each second. |
| A second process that holds the socket | It can be killed too, and the position in the stream is lost. |
| Timeout 0, with `queue/io_timeout` at 500 ms | Chosen: the driver resends only the requests of a replaced socket. It logs each stalled request. |

**A reload** avoids that timer: the gateway stops reading at a request boundary, answers what it has read,
and passes the socket through `exec`.

**systemd** propagates `Restart=` to the mounts that require the unit, so the unit loops in a shell.

## Open fault: the ring's memory

A ring that is never empty cycles through its whole capacity, `--write-buffer` plus 33 MiB. In 1 of 4 runs of
`writeback_completes_under_memory_pressure`, the OOM killer ended the gateway, which held 50 MiB of shared memory
with a 16 MiB buffer.

Tried and reverted before any test: wrap at the buffer's size, and let only a record at position 0 extend past it.
It is wrong, because an oversize write is charged `max_permit_bytes`, not the whole buffer, and so shares the ring
with other records. Not tried: deallocate the pages behind the start position.
