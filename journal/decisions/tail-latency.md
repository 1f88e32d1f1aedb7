# The open loop's tail

**Problem.** The function form reached 66,000 to 71,000 a second in a closed loop, but kept a p99 of 20 ms only at 33,000 to 49,000.

**Method.** `pgbench`'s log in intervals of 100 ms, beside each process's CPU time, the nodes' counters, each thread's `schedstat`, and the steal time of `/proc/stat`.
Temporary timers measured the gateway's phases. Rates are from an otherwise idle 32-core virtual machine: a release build, one compute node, 600,000 orders, and
3 to 7 s after a warm-up. The open loop had 512 clients and 85% of the closed loop's rate.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The host takes the virtual cores | Every open-loop run with over 1 core of steal time missed the limit, at 21 ms to 2.7 s. At 4.6 cores the closed loop ran at 43,000 to 50,000 instead of 66,000, so the offered rate exceeded the capacity | None. Report the steal time beside a p99 |
| A fold starts a thread for each partition, and sorts on every core | On 12 cores the median rose from 5-15 to 20-50 ms in the intervals of each fold | A routine fold beside a compute node sorts, and writes large partitions, on a sixteenth of the cores. A full, requested or late one is not limited |
| A sequence's range ends, and every `nextval` blocks for two round trips | By the code: a range has at most 65,536 values | One call fetches the next range when a sixteenth remains |
| The row cache calls `MADV_COLLAPSE` under the lock that each commit needs | By the code: once for each 2 MiB of the ring's first pass | Another thread prepares the next page |
| The gap between entries | An entry's oldest commit spent 2.6 ms at the leader, of which the sync took 0.6 | At most 0.5 ms on one machine, which makes that 1.6 ms. It doubles the syncs, and costs about 0.4 cores |

The changes were timed only together, in three alternating runs with at most 0.3 cores of steal time. Rates are in thousands a second.

| | Before | After |
|---|---|---|
| 128 clients | 34.9, 30.6, 36.9 | 38.9, 39.6, 40.4 |
| 512 clients | 63.0, 54.9, 64.5 | 61.7, 60.9, 62.2 |
| Open loop: rate (p99 ms) | 53.5 (22.7), 46.8 (21.5), 54.2 (60.6) | 51.8 (16.5), 51.8 (17.3), 52.9 (21.2) |

A limited fold takes about 0.5 s instead of 0.4. The early refill was corrected in [its review](review-of-tail-latency.md).
The page servers still flush at the same moment. On 12 cores that coincided with the worst intervals, and on 32 it did not.

## What limits the closed loop

No single thread does. Of a call's 7.4 ms at 69,000 a second, 1.6 pass before a backend runs it, 0.2 in the backend, 1.0 in its lock request, 3.4 in its commit, and the rest
in `pgbench` and the sockets. A millisecond saved at the leader reappeared in the other phases. A call costs 300 to 350 µs of CPU time, so the roofline is 91,000 to 107,000.

The earlier guess that the kernel packs threads onto few cores was wrong: on 12 cores each was 70 to 90% busy. Waking an idle core takes 50 µs here, and the load makes about 90,000 context switches a second,
which would explain up to half of the 9 idle cores. So [core binding](core-binding.md) was removed. A higher rate needs less CPU time in the backend (110 to 125 µs) and the event loops (85 to 95), and fewer wake-ups.

| Tried with 512 clients | Rate | Defaults in the same series |
|---|---|---|
| A second thread for the page servers' connections, and `backend_queue_depth = 8` | 56.1, 56.5, 57.2 | 60.9-62.2 |
| 7 loops that poll for 300 µs without `sched_yield`, and a depth of 8. Not kept: reads and blocks were not compared, and one open-loop run had an unexplained p99 of 292 ms | 59.0, 65.0, 65.6 | 60.9-62.2 |
| 7 loops | 66.0 | 66.9 |
| No polling | 64.5 | 66.9 |
| A gap of at most 0.15 ms | 63.4 | 66.9 |
| Disjoint sets of cores for the gateway's threads | 68.2 | 66.9 |

Steal time spoiled the runs with normal priorities, short time slices, `SCHED_IDLE` for background work, a depth of 4, and an allocator that never purges.
