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
