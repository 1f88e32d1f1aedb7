# Backpressure

**Problem.** With folds slower than writes, a client got 15 s of the full rate, 9 s of 53100, 18 s of the full rate, and 7 s of 53100. The leader admitted the room divided by 4 s, but
at least 1% of the limit per second. At the default budget that floor is 115 MiB/s, and 200,000 transactions a second are 62 MB/s. Also, a transcoder with a backlog fills its memory
for each fold, so space is freed in steps that can be a minute apart, which 4 s cannot bridge.

## The rule

With the fold rate F, the largest recent fold S and the free space, the rate is the greater of two terms.

| Term | Rate | Purpose |
|---|---|---|
| Steady | F + (free − reserve) / H, where H is 120 s or eight folds, and the reserve is F × H | One fold moves the rate by an eighth at most. With a full reserve this is free / H, so an error in F cancels |
| Burst | F + (free − reserve − S) / T, where T is two folds, from 2 to 20 s | The disk is used before anything slows, and the rate then falls exponentially |

The rate is at least 80% of the last second's throughput. It never fills a disk within 2 s, or within half the duration of the fold in progress.

| Option | Verdict (by reasoning) |
|---|---|
| The room divided by a fixed time | Needs no state. But a time that bridges a fold of 100 s throttles a burst on an empty disk. |
| The steady term alone | The same: 82,000 a second on an empty default disk, with folds of 100 s at 10,000 a second. |
| A fixed target level | F is only a lower bound while folds keep up. Above the target, as after a large transaction, the rate and F would pull each other down. |
| Measuring at the leader | A new leader would know no fold rate for a whole fold. So every node measures, in stored bytes and by the entries' timestamps, and the leader converts by its recent compression ratio. |

The leader delays a write before it validates it for the last time, so marks and cached reads are checked in the step that assigns the LSN.

## Measurements

**Simulated clock** (`pacing/tests.rs`). The criteria: no disk reaches 97% of its limit, no second has half the rate of the previous one, and the last four minutes are within 20% of the fold rate.
For regular folds that holds for each second, and for irregular ones for the mean.

- 50,000 a second against 10,000, with a limit that fills in two minutes, passes for folds of 10,000 transactions up to unlimited ones.
- At default budgets, 200,000 a second run unslowed for at least 200 s against 10,000, and for 350 s against 100,000.
- 400 random scenarios pass, of which the test runs 100: 2 to 10 times the fold rate, folds of 1 to 50 s, a failover in each, and in half of them a page server that flushes every 10 s.

**A cluster**, one run, on three cores of a machine with a load average of 120 to 175. 16 clients offered 400 rows of 10 KB a second for 330 s. The log's budget was 256 MiB, and each PUT took 3 s,
so folds took about 1,560 rows in 6.2 to 8 s. The leader was killed after 240 s.

| | Result |
|---|---|
| Errors | None |
| Rate in the last minute | 235 to 279 a second, against 250 folded |
| Largest log directory | 152 MiB |
| Rate in the seconds around the failover | 204 to 277 |
| Worst fall in the paced phase | 266, 188, 97 and 69 in consecutive seconds, once, while other tests ran on the same cores. The cause was not established; see [the review](review-of-backpressure.md) |

## What failed

| Fault | Fix |
|---|---|
| A new leader had no throughput to limit its fall, and a page server's flush halved the rate (seed 91) | It starts from the last second of the log |
| Small folds and a flush restarted the burst term: 121% of the fold rate (seed 103) | Its margin is at least an eighth of the reserve |
| With irregular folds the largest one was forgotten too soon, so the reserve oscillated: 77% (seed 182) | The maximum decays by 2% for each fold instead of 10% |
| The share of bulk writes allowed a debt, which admitted an intent every 4 s at any rate above 0 | It must be saved first |
| A write was refused in the moment between a fold and a page server's eviction | Only a lack of space in the log refuses while folds advance |

## Limits

- A large transaction fails although folds advance if its intents and the other writes since the first one fill the log, which no fold can free.
- A transcoder reports an outage of the store only after up to 90 s. Until then the outage looks like a late fold, and a small disk refuses later than it did. The nodes' probes of the store
  would be sooner, but they also fail at 3 s of latency, when folds still advance.
- The free space of the file system refuses writes, but does not pace them.
