# Replicated commits without the store or a peer

## Problem

At d50d09e, a store outage of 60 s under the reference load had a longest commit of 486 ms, and a peak RSS of 787 to 848 MiB
against a goal of 700. A broken stream stalled its log for the whole outage, and one class's backlog could fill the write buffer.

## Results at e25f8f1

An otherwise idle AMD EPYC virtual machine with 32 cores, three servers of 2 cores on one disk, and the emulator at 50 ms. Every read was checked.

```sh
INCIDENT=outage INCIDENT_START=35 SERVER_CORES="0-1 2-3 4-5" STORE_CORES=6-9 CLIENT_CORES=10-13 \
    scripts/run-benchmark reference --durability replicated --volumes 120 --duration 150s --timeline
```

| Workload, one run each | Longest commit, ms | p99, ms | Peak RSS of each server, MiB | Cores |
|---|---|---|---|---|
| `reference` | 16.9 | 5.0 | 551, 544, 577 | 0.71 to 0.72 |
| `skewed` | 18.8 | 4.4 | 615, 566, 582 | 0.62 to 0.75 |

The replica files reached 3.4 of their 4 GiB, so writers would wait after about 68 s. The backlog took about 31 s to upload.

The same outage in 145 s of `reference`, alternating on two virtual machines of 8 cores, with one core each for the store and the
generator. The later build is a development build based on afbde00.

| | Longest commit, ms | p99, ms | Highest peak RSS of the three servers, MiB |
|---|---|---|---|
| d1e017c | 112, 118, 233, 143 | 48, 41, 65, 62 | 980, 990, 929, 900 |
| Later | 42, 34, 49, 34 | 7.7, 4.6, 9.3, 7.1 | 563, 564, 586, 564 |

The changes below were not measured one by one. The later code also keeps bulk work and
the cache's write-back away from commits, which probably accounts for much of the shorter latency.

```sh
INCIDENT=kill INCIDENT_START=8 INCIDENT_DURATION=6 SERVER_OPTIONS="--rebalancing false" \
    SERVER_CORES="0-1 2-3 4-5" STORE_CORES=6-7 CLIENT_CORES=8-9 \
    scripts/run-benchmark reference --durability replicated --server 127.0.0.1:11802 --duration 18s
```

| `INCIDENT` of a peer | Longest commit in three runs, ms |
|---|---|
| `kill` | 80.2, 76.5, 77.2 |
| `pause` | 78.9, 79.9, 78.4 |
| `cut-off` | 76.6, 78.5, 79.6 |

Only the owner had volumes, and the three cases ran side by side on separate cores. `cut-off` stops the connections *to* the peer.

## Where the memory went

One server's RSS at d1e017c, on a loaded host and with its files on tmpfs, was 445 MiB early in the outage, 491 at its end, 837
during the upload of the backlog and 945 in the checkpoints after it. The write buffer never exceeded 37 MiB. So the guesses that
the index of evicted records or a full buffer was the cause were wrong. At e25f8f1 the same points are 352, 388, 412 and 522 MiB.

- An entry kept its reloaded records until it was stored. It now frees each once it is encoded.
- Those records were copied uncompressed, which doubled the entries, and the segments that checkpoints made of them.
- Each replica read allocated its buffers on one of about 50 blocking threads, and mimalloc keeps pages for each thread and size.
- All checkpoints started when the backlog ended. Each now waits for a new turn, unless it is urgent. At e25f8f1 that delay was random.

## Broken streams

Resuming is safe while the replica is active in its creating process: it has every record that it acknowledged, and a seal stops it
for good. So a closed connection no longer stops a replica. The owner resends its window, and the member ignores records that it has.
Stopping the replica and reactivating it was rejected, since a group commit in flight would acknowledge records that the stop had dropped.

A set with a resumed stream is still replaced, but only after the store has answered a read and has the backlog. Retiring a set
sends all commits through the store, behind that backlog. The lease alone proves too little, since it outlasts the start of an outage.
A move waits with its pause for the same reason.

## The write buffer

| Option | Result |
|---|---|
| One budget with a share for each volume | The first version. Enough stalled volumes of one class fill it, since each may take its share. |
| Half for each class | Not built. It halves the buffer of a server with one class. |
| Each class leaves the other a quarter | Chosen. A request above its class's capacity is admitted when that class is empty, so a small buffer can be exceeded by one request of each. |

## Dirty blocks

A volume's writes wait at three times its equal share of the dirty block budget. By calculation, the busiest of 40 `skewed` volumes
reaches that after 70 s, and an outage of 60 s prevents checkpoints for 90 s. In an outage it now gets the largest share, while the
server's total is within the budget.
