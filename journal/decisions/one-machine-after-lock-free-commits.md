# One machine after lock-free commits and the range cache

**Question.** What do they gain where a round trip costs almost nothing, and do transaction blocks lose more than 3% to marks?

**Method.** Release builds of b3081022 and d6ae7896, in three alternating runs on a 32-core virtual machine that ran nothing else, with one compute node and a million orders. The steps are those of
[the performance page](../../docs/reference/performance.md#method), and the invariants held after every run. The CPUs waited for their host for 63 / 6 / 20 s in the old build's runs, which include the peer's, and for 21 / 16 / 94 s in the new one's.

| Thousands a second | b3081022 | d6ae7896 | Peer |
|---|---|---|---|
| Function form at a hot p99 of 20 ms | 44.3 / 55.2 / 43.1 | 46.1 / 52.6 / 37.8 | 17.1 / 22.4 / 20.9 |
| Function form, closed loop, at the better client count | 63.1 / 65.1 / 61.9 | **54.5 / 61.7 / 53.9** | 24.5 / 26.4 / 24.6 |
| Interactive form at that p99 | 10.4 / 21.3 / 13.8 | 18.5 / 21.0 / 6.0 | |
| Interactive form, closed loop | 26.2 / 25.1 / 25.2 | 26.8 / 30.0 / 24.2 | |
| TPC-B over the peer, runs of 3 s | | 0.74 / 0.78 / 0.74 | |
| TPC-C over the peer, runs of 3 s | | 0.44 / 0.37 / 0.41 | |

**I expected 1.2 times the rate, and there is no gain.** At the p99 limit the new build has 2.2 times the peer's rate, like the old one. In a closed loop it was slower in all three pairs, with a median of 0.86.
Blocks lost nothing that these runs can resolve. TPC-B and TPC-C are about where they were.

The cause of the loss is not known. The new build's runs each followed an interrupted run of the suites, which may have left processes or dirty pages behind. Profile first, and compare `lock_free_commits = false`,
`range_cache = false` and the earlier `log_threads`, whose default has risen.

A timeout of 150 s ended the suites during or before the checkout in all three runs, so the checkout and the reads through an index were not measured. I do not know whether they were only slow to load.
