# Configuring a kernel device

## One connection
With four connections, 4 of 8 devices on an overloaded guest had connections whose replies the kernel never read.
The driver reads each socket in a work item that never returns, on a `WQ_MEM_RECLAIM` workqueue. When a worker thread
is slow to start, the queue's rescuer takes all pending items and runs them serially, so only the first ever runs.

The test provokes that in a QEMU guest with four CPUs, by pinning `kthreadd` to a CPU that a real-time process
occupies. With four connections its I/O had not completed after 120 s.

| Option | Result |
|---|---|
| One connection | Chosen: it works on the rescuer too. The gateway has one thread and one link anyway. |
| Probe each connection, and reconnect the device on a timeout | Not built. It can fail again under the same load, and udev may already have a request in flight. |
| Add the sockets one at a time with `NBD_CMD_RECONFIGURE` | Not built. It would keep four queues, but the device must start with dead sockets, and the driver does not report that a worker has started. |

The cost is that the kernel keeps one flush in flight for each connection. Below is the mean time of a 4 KiB `O_DIRECT`
write and `fdatasync` on the raw device, in ms: 30 for each process, with random pauses of up to 100 ms, and a store at
50 ms. The guest (Linux 6.1, four emulated CPUs) ran on a saturated host, with the two builds alternating.

| Processes | Four connections | One connection |
|---|---|---|
| 1 | 64, 63, 63 | 64, 65, 64 |
| 4 | 77, 76, 72 | 89, 89, 91 |
| 16 | 90, 94, 101 | 94, 95, 98 |

A first measurement without the pauses showed no cost (95, 80, 65 against 69, 80, 66 for four processes), probably
because the processes ran in lockstep and shared each flush. Throughput was not compared.

## Sector size
A fixed default of 4,096 bytes misread the partition table of most disk images. A fixed 512 would misread the tables
made under that default, and lets `mkfs` choose units whose writes must read first. A size stored with the volume would
not follow an image that is written over NBD. So the gateway inspects the content at each attach.

A GPT shows its unit by the header's offset. An MBR has none, so the gateway uses the partitions' extent, then their
content, then their alignment, and otherwise refuses to guess.

`resize --size 35GB` leaves a partial 4 KiB sector, which used to stop the resize of the device and the next attach.
Rounding the volume's size would change what the API returns, so the device is rounded down instead.

## The process
- SIGHUP ended a gateway with its unflushed writes. A clean detach would still have failed a mounted filesystem, so the
  signal is ignored.
- A full pipe on standard error blocked the gateway's only thread. A logging thread would lose the last lines before an
  abort, so the writer polls, and drops lines while the reader is stopped.
- Without `CAP_IPC_LOCK`, `mlockall(MCL_FUTURE)` succeeded under a limit of 64 MiB, and a later allocation aborted the
  gateway. It now locks only without a limit.
