# A flush and a FUA write when all commits are such pairs

**Problem.** [The shared wait](shared-log.md#a-flush-and-then-a-fua-write) gains nothing once every commit borrows: a pair's p99 is 146 ms, against a goal of 132.
The budget is 44 entries a second.

**Limit.** Two entries in each round trip are 26.5 ms apart. With two PUTs of 52 ms and the client's turnaround, that is 131.5 ms. Three need 113 PUTs a second.

**Attempt.** While most entries have a second commit, let the acknowledgements clock the entries: lengthen the timer to 28 ms, and give a pair
30 ms of waiting in all. A queueing model of the pacer had 380 pairs and 40 single flushes a second, with Poisson arrivals, for 60 s.
Cells are the p99 in ms of a pair and of a single flush, and the entries a second.

| Timer; a pair's wait, ms | PUTs of 52 ms | 42 ms | 62 ms | Log-normal, like Amazon S3 |
|---|---|---|---|---|
| **23; 23 (kept)** | 144, 75, 44 | 123, 68, 44 | 154, 88, 44 | 206, 126, 44 |
| 28; 28 | 143, 80, 44 | 115, 70, 43 | 157, 92, 44 | 202, 121, 44 |
| 28; 30 | 135, 79, 38 | 115, 69, 41 | 156, 89, 42 | 205, 127, 44 |
| 26; 30 | 143, 79, 44 | 115, 68, 41 | 155, 87, 43 | 198, 120, 44 |

The gain needs a constant latency just below twice the timer, and single flushes pay 4 ms for it. With a varying latency, the second commits arrive at
all phases, and no rule gains more than the noise. So it would tune the server to the emulator, and was not adopted. The goal is missed.
