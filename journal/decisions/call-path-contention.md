# Lock contention on the path of a function call

**Problem.** The function form left a third of 32 cores idle, and time saved in one phase [reappeared in the others](tail-latency.md). Profiles were flat. But with only four
event loops, call graphs already showed `sched_yield` and futex calls below two mutexes of the gateway: a peer's connection and the row cache's writer.

**Method.** Release builds on a 32-core AMD EPYC virtual machine whose host had other tenants, one compute node, 300,000 orders, and `pgbench` with 512 clients in a closed loop.
A temporary build read switches from shared memory. Each of 144 samples of 0.6 s, on three clusters, had a random combination of them, and a regression on the logarithms gave each switch's
effect. The standard error of a rate's effect is about 1.2%, and more for the polling rows and the loops, which changed only every 12 samples. The machine has no hardware counters.

## Each change by itself

| Change | Rate | CPU time | Outcome |
|---|---|---|---|
| A request is encoded before its connection's queue is locked, and takes no nested locks | +8% | 0 | Kept. The switch imitated the old locks |
| A fill of the row cache is queued for the lock's holder | +4% | -1% | Kept |
| The pool searches only the calling loop's queues | No switch | | Kept. It may explain the rest of the total |
| One timer polls all doorbells | No switch | | Kept. An idle compute process with 11 loops takes 2.9 to 3.6% of a core instead of 3.9 to 5.1%, in a development build on a busy machine |
| Reno instead of BBR on loopback connections, c7e370e5 | 0, on separate clusters | 0 | Removed |
| No statistics report between queued batches, dead13f7 | 0 | -1% | Removed: it read a private list of PostgreSQL |
| 7 event loops instead of 11 | +5% | -8% | Not the default, because reads by key are bound by the loops and were not compared |
| At most 1 ms, or 0.2 ms, between log entries | +2%, 0 | -2%, +1% | Unchanged |
| Entries up to 128 KiB are compressed on the driver | 0 | -1% | Not kept |
| 60 µs between the writes of a storage connection | -1% | -1% | Not kept |
| Polls without `sched_yield`, of 1 µs, or of 300 µs | -2%, -3%, -1% | +1%, +1%, +4% | Unchanged |
| A queue depth of 4 | -2% | +3% | Unchanged |
| Request threads, or log threads, that never sleep | -2%, 0 | +9%, +8% | Not kept |
| Time slices of 100 µs for the raised threads, or backends' autogroups at nice 10 | -2%, 0 | +3%, +2% | Not kept |

## Together

Thousands a second. The new build still had the two removed changes.

| | 39505730 | New |
|---|---|---|
| Closed loop, adjacent samples of 2.5 s | 53.7, 52.3, 66.0, 62.3, 42.7, 49.6 | 60.0, 61.7, 71.1, 73.8, 58.9, 59.8 |
| Closed loop, by the [headline method](../../docs/reference/performance.md#method) | 59.4, 56.9, 66.5 | 62.8, 73.0, 62.7 |
| At a p99 of 20 ms | 23.6, 39.8, 56.7 | 43.8, 51.3, 43.9 |
| One client | 0.53, 0.61, 0.73 | 0.34, 0.60, 0.56 |
| Seconds that the cores waited for the host in that run | 64, 17, 2 | 73, 11, 206 |

The adjacent samples gain 18%. The other rows follow the host's load and show no gain beyond their range. A new run also lasted two to four times as long, because it included the samples.
One run with 7 loops reached 77.2 in the closed loop and 54.3 within the limit, and had a p99 of 22.5 ms at 65.8.

## Wrong guesses

- BBR kept the window of the connection to the leader near 12 packets, and `ss` showed commits waiting behind it in 1 to 3% of its samples. That looked like the hidden limit, and was none.
- The statistics report took 3 to 4% of a backend's profile and locks shared entries, so it was expected to cost more on 32 cores.

## Roofline and what remains

A call still takes about 300 µs without `pgbench`: 118 in its backend, 113 in the gateway, 29 in the log and 27 in the page servers' requests and replay. With `pgbench`'s 35, all 32 cores would give 96,000 a second.
Four times the peer needs about 91,000 in the closed loop, so it needs less CPU time too. The largest single cost of a loop is the reply's `send`, at a fifth, and no function of a backend exceeds 4%.
Profile-guided optimization suits such a profile, and was not tried. The idle process remains above 1% because of the storage thread's probes, heartbeats and timers.
