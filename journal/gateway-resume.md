# Resuming a gateway

A killed gateway failed its mount, and an upgrade needed an unmount. The options below were compared by
reasoning and from the driver's behaviour; only the chosen ones were built.

**Retained writes** are copied into a checksummed ring in a mapped file before they are sent, because a write
number must always have the same content. The heap copy is dropped at the acknowledgement. `pwrite` would add a
system call to each write. Pages are reserved with `fallocate`, since a full tmpfs would raise SIGBUS. The ring also
records a sent `Detach`, which could otherwise arrive after a new process has acknowledged writes. A record
left by a killed process could stand in for a write that found the tmpfs full, so the header has that write's number.

**Requests in flight** are resent by the kernel only when their timer fires.

| Option | Outcome |
|---|---|
| `NBD_ATTR_TIMEOUT` of 1 s | Every failover would close the socket, and duplicate its writes each second. |
| A second process that holds the socket | It can be killed too, and the position in the stream is lost. |
| Timeout 0, with a short `queue/io_timeout` | Chosen: the driver resends only the requests of a replaced socket. It logs each stalled request. |

The block layer adds up to 1.28 s to that timer (at 100 Hz), so a restart that misses its first expiry stalls for twice
the interval plus that. With 500 ms, on an overloaded host, 9 of 10 kills stalled for 2.37 to 2.58 s. With 200 ms the
same case calculates to 1.7 s, and the kernel logs more slow requests. A first measurement showed only 0.45 to 0.78 s, because
its probe started `dd` for each write and rarely had a request in flight.

**systemd** propagates `Restart=` to the mounts that require the unit, so the unit loops in a shell.

## Reloading

A reload avoids that timer: the gateway stops reading at a request boundary, answers what it has read, and passes
its sockets through `exec`. At first it passed only a socket's listener. That suits QEMU with `reconnect-delay`, but fails
`nbdfuse` and every other client that does not reconnect. Now each connection is passed with the result of its handshake.

After `exec` there is no way back, so the old program first excludes what would end the new one:

| Hazard | Safeguard |
|---|---|
| The new program refuses an argument, the credentials or the state | A dry run with the same arguments |
| An outage, which an idle gateway or a `replicated` volume would have survived | A read, and a call that needs a new connection and the store |
| Writes that are only on the heap, since the tmpfs was full | A flush |
| SIGTERM before the new program has a handler | The signal is blocked across `exec` |
| `exec` fails, and has reset SIGPIPE | The command's connection stays open until `exec`, and carries the error |

`--force` used to discard the state, so a unit with that option lost its writes at each crash. It now applies only if
nothing can be resumed.

## The ring's memory

A contiguous ring that is never empty cycles through its whole capacity, `--write-buffer` plus 33 MiB. In 1 of 4 runs of
`writeback_completes_under_memory_pressure`, the OOM killer ended the gateway, which held 50 MiB of shared memory
with a 16 MiB buffer.

| Option | Outcome |
|---|---|
| Wrap at the buffer's size, and let only a record at position 0 extend past it | Tried, and wrong: an oversize write is charged `max_permit_bytes`, and so shares the ring with other records. |
| Deallocate the pages behind the start position | Not built: every byte would cost a page fault and its zeroing. |
| A separate area for oversize writes | Not built: a light load would still cycle through the whole buffer. |
| **A page table: each 256 KiB of the ring gets the lowest free frame** | Chosen. The file is as long as the peak of the last 2.5 to 5 s. The test passed 40 of 40 runs. |

After 1 GiB of writes, a gateway had 191 MiB of state and 7.6 MiB of anonymous memory. 6 s later it had 8 KiB and 1.6 MiB.

## The cost of the copy

`scripts/run-resume-benchmark throughput`, sequential writes in MiB/s, as pairs of `--no-resume` and the default:

| Code | Machine | Runs |
|---|---|---|
| e0903d1 | 32 cores | 916, 658; 601, 592 (a busy host); 905, 685 |
| The same with non-temporal stores | 32 cores | 923, 647; 742, 500; 1,031, 838 |
| Before the next row's two changes | 8 cores | 475, 430; 620, 442; 683, 477 |
| ab3b9fb: no heap trimming between bursts, 1 MiB send buffers | 8 cores | 639, 768; 678, 728; 655, 738 |

So the ring cost a quarter, against a limit of 5%. The guess was the cache misses of the copy, but non-temporal stores
changed nothing measurable and were dropped. In a profile, the copy took 9% of the gateway's CPU and its checksum 3.5%.
Page faults and unmapping took about as much: glibc returned the freed payloads after each burst. The gateway now
raises its thresholds, and trims every 2 s. The send buffers were not measured separately, but carry only replies in this workload.

The copy still costs its CPU time. `--no-resume` is now slower probably because its heap is as large as the write buffer, and
exceeds the trim threshold. Receiving directly into the ring would save the copy, but needs contiguous frames, and was not built.

## Results

ab3b9fb, release build, on 8-core AMD EPYC virtual machines. The benchmarks used `SERVER_CORES=0-2 STORE_CORES=3-4
CLIENT_CORES=5-7`, so the server may have limited them too.

| Measure | Limit | Runs |
|---|---|---|
| Sequential writes, MiB/s | 95% of the next row | 768, 728, 738, 796, 813, 792, 789, 808 |
| The same with `--no-resume` | | 639, 678, 655, 616, 711, 656, 657, 670 |
| 4 KiB random writes, thousands a second | 95% of the next row | 35, 94, 102, 112, 117, 111, 102, 113 |
| The same with `--no-resume` | | 47, 90, 101, 112, 108, 115, 112, 115 |
| Longest request with about two reloads a second, ms: commits | 500 | 118, 121, 120 |
| The same: random writes; sequential writes | 500 | 94, 99, 94; 470, 326, 376 |
| `scripts/test-package` (User-mode Linux on one core), longest commit in ms: no fault | | 394, 137, 138, 138, 139, 136, 139, 134, 143, 141 |
| The same: `systemctl reload` | 500 | 334, 357, 319, 319, 301, 314, 371, 357, 337, 346 |
| The same: SIGKILL, with the unit's restart delay | 2,000 | 1,799, 663, 737, 980, 879, 755, 874, 659, 639, 861 |

On an overloaded host, where commits took 162 to 1,116 ms without a fault, reloads stalled for 472 to 1,216 ms.

Each round of the `kills_and_reloads` tests has a reload and a kill. A third of the kills follow the start of another reload,
and half are repeated during the resume. Two rounds in five have a failover: one while the gateway is dead, one beside the reload.
These runs had no I/O error, no wrong byte and a clean `fsck`:

| Client | Rounds |
|---|---|
| ext4 on the kernel's driver | 3 runs of 100 |
| XFS on the kernel's driver | 3 runs of 100 |
| ext4 on `qemu-nbd`, whose image is the gateway's socket | 2 runs of 100 |
| `qemu-io` on the socket, without a filesystem | 2 runs of 150 |

Two earlier failures were faults of the tests: a relative socket path, which `qemu-nbd` cannot reconnect to, and a
move that was refused for lack of a target server.
