# Behaviour of hosted services that the emulator lacked

An independent review, by a model, compared the store client with the documentation of hosted services, and ran the servers against loopback mocks that apply each rule.
No hosted service was contacted.

| Mock | Before | After, one run of a debug build |
|---|---|---|
| The resolver drops all queries for 20 s: longest commit | 16 to 18 s | 0.1 s |
| Two checksums are refused: failed starts | 14 of 40 | 0 of 20 |
| One write a second to a key: serial commits in 40 s; their p99 | 122; 0.94 s | 690; 0.07 s |

## An outage of the resolver

**Problem.** Each new connection called `getaddrinfo`. With a store that closes a connection after 100 requests, as S3 does, a resolver outage of 20 s stalled commits for 18.4 and 16.3 s.

| Option | Result |
|---|---|
| `hickory-resolver`, which caches by TTL | Rejected without a run. It would still need a layer that serves expired records, and it bypasses `nsswitch.conf`, so names that resolved before could fail. |
| Serve the cached addresses, and refresh them afterwards | Rejected. A process that rarely connects would always try a stale address first. |
| **`moka` around `getaddrinfo`: wait 20 ms for a lookup, then use the previous addresses** | Chosen. One lookup for each host is in flight, and at most one starts each second. The paced client now shares the cache, and its random order. |

## Two checksums

**Problem.** Until the checksum test had a result, every PUT had both `Content-MD5` and a CRC64NVME. R2 is reported to refuse that, and 14 of 40 starts failed on such a mock.

Running the checksum test before the other tests would have hidden the race, but not fixed a store whose test has no result. The checksum header is signed, so the connector cannot remove it.
Each client therefore has a second configuration without the checksum, on the same connections, for the PUTs that have `Content-MD5`.

## One write a second to a key

**Problem.** The lease is renewed twice a second, and counts from the first attempt of a renewal. On a mock with R2's limit it kept expiring: a serial writer made 122 commits in 40 s instead of 699.

| Option | Result |
|---|---|
| Count the lease from the attempt that succeeded | Rejected. A throttled attempt may have been applied, and 1.5 s would leave under 0.5 s for a round trip. |
| Alternate between two keys | Rejected. A takeover fences the owner with one CAS. |
| A longer lease for every store | Rejected. It lengthens every failover of a silent server. |
| **Detect the limit at the start, and default to 3.6 s** | Chosen. A wrong result only changes the duration, which each log state records. The test needs six throttled overwrites of new keys without a success, and runs beside the other tests. |

## A start in an outage

Each step of the start-up test failed after 20 s, so a server that started in an outage exited. The timeout is gone, and a warning every 5 s replaces it. Rejections never depended on it.
The cost is that a misspelt endpoint now gives warnings instead of an exit, since a client cannot tell it from an outage.
