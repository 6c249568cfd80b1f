# The gateway's protocol and replay

## Problem
A server acknowledges writes before they are durable, and the kernel never resends an acknowledged
write. After a crash, a mounted filesystem must get those writes back, or get an error.

## Decisions
**Frames of its own, not NBD, between gateway and server.** NBD has no field for a write number or
a durable position, and no message that the server starts (heartbeat, resize, member list).
Writes are ordered, so one cumulative `Progress { applied, durable }` answers every write and flush
of a batch, frees retained writes without a flush, and is also the heartbeat. A flush with nothing
retained needs no round trip. The NBD variant was not built, so there is no comparison. The server
shares its listener, budgets, limits, timeouts and metrics with plain connections, but not their
dispatcher: that exists to resubmit requests after a move, which a gateway does itself.

**One connection to the owner.** The server applies each write before it reads on, so "reads wait
for the replay" is only the order in which the gateway sends. The cost is that a read waits behind a
write that is waiting for the server's buffer.

**The replay ends with a frame, not with a number in the handshake.** A handshake that was delayed
in the network could reach a later owner with an old number, and let a snapshot miss writes.

**The replay covers every retained write, not only the acknowledged ones.** A read may already have
returned an unacknowledged write, and a later read must not go back.

**The gateway flushes after each eighth of its buffer, not when it is full.** Flushes then overlap
with writing. One write is charged at most seven eighths, so it can always be admitted, with no
second rule for a blocked writer.

**The stall timeout counts ticks of a running process, and only while a request waits.** A suspended
laptop or an idle mount does not fail.

**The kernel's timeout is the stall timeout plus 60 s, not infinite** (a departure from "never times
out"). A running gateway always fails first, and a killed one no longer leaves requests hanging for
ever. A gateway that is paused for longer can see a resent write, as it can from any socket client.
So it drops a write whose connection has closed if another connection has written meanwhile. The
first draft checked every connection's first write, which would have dropped the writes of a sole
client that sends DISC without waiting for its replies.

## What went wrong
- The first draft disconnected its device by index at exit. A fenced gateway could thereby
  disconnect its successor on the same `/dev/nbdN`. It now opens the device, which pins its
  configuration, and checks that its own sockets are still connected.
- A test expected `fstrim` to fail after the stall timeout. On ext4 in Linux 6.1 it exits with 0
  although its discards failed, so the test checks the kernel's log instead.
- A detach sent `BLKFLSBUF` to the whole device only. In Linux 6.1 that syncs the superblock whose
  `s_bdev` is that device, so a filesystem that was still mounted on a partition, or btrfs, lost its
  dirty pages while the gateway reported a clean detach. It now walks partitions and holders in sysfs,
  and calls `sync` for btrfs. Kernel tests cover partitions, btrfs and holders. I had suspected
  stale pages after the next attach instead. There are none: the last close of a partition drops its
  cache, and the driver refuses to connect a device of which any partition is open.
- The kernel cannot address a partial last sector. Choosing 512-byte sectors for such a size would
  change the meaning of a partition table after a resize, so the sector size
  [follows the content](kernel-device.md#sector-size).

## Measurements
The host was oversubscribed (load average 33 to 65 on 32 cores), so only the ratios mean anything.
Requests a second, 4 KiB, depth 32, direct and gateway alternately:

| run | write, direct | write, gateway | read, direct | read, gateway |
|---|---|---|---|---|
| 1 | 59,186 | 46,497 | 70,473 | 49,766 |
| 2 | 41,964 | 35,054 | 69,585 | 47,882 |
| 3 | 33,653 | 32,654 | 63,238 | 65,093 |
| 4 | 39,322 | 41,736 | 71,984 | 58,603 |

The median idle flush took 51.77 and 51.55 ms direct, and 51.97 and 51.81 ms through the gateway.
A sequential write reached 540 MiB/s against 1,057. The likely limit is the 128 MiB buffer divided
by the time to durability, but that was not verified.

Commit latency at the reference load could not be compared: at a load average of 115 to 139, p99 was
133, 94 and 129 ms direct, and 82, 177 and 157 ms through the gateway.

Without replay (a proxy in the test empties each resent, acknowledged write), the ext4 failover test
ends with a wrong checksum. With replay it passes on ext4 and XFS.

## The export name and the socket path
A client that stayed mounted could reconnect, under the empty name, to another volume on the same path. The first fix
accepted only `NAME+TOKEN`, with a token that identifies the volume or snapshot. That is safe without any local state, but
scripts rely on the empty name. So the printed URI keeps the token, and the empty name is guarded by a file beside the
socket, which remains only if a client of that name may still be mounted. Removing the socket's directory removes the guard.
