# Where the time goes

**Size.** The main job is 40,000 transactions a second from 5,000 connections on 60 TB, on separate machines. Only one virtual machine of 32 AMD EPYC cores was available, so
this is that rate and those connections on 4 million orders, with 8 analysts instead of 50, and with every role and the clients on that machine. It says nothing about a real network or about a slow machine among many.

**Method.** A release build of 36170240 with two compute nodes, three log nodes, three page servers and 30 ms added to each object store request. Customers and products were resident.
The history was evicted before the columns "Daily peak" and "Returns". The columns ran in order, **once each**, for 45, 20, 20, 20, 12 and 12 s after a warm-up of 5 to 15 s. Identical
runs on this kind of machine differ by tens of percent. Each run added exactly the acknowledged rows, and the invariants held at the end.

```sh
cargo xtask bench --dir DIRECTORY --orders 4000000 --history cold --duration 3
cargo xtask bench-profile --dir DIRECTORY --orders 4000000 --clients 5000 --rate 40000 --duration 45 --warmup 15
```

Activities come from `perf`'s samples of kernel stacks, idle and stolen time from `/proc/stat`, run queues from each thread's `schedstat`, and waits from the nodes' timers.
The samples include some stolen time, so a column's cores add up to 32.2 to 33.7.

**Limits.**

- *Rate:* 32 cores divided by the CPU time of stock PostgreSQL with unlogged tables and no sync, `pgbench` included. That is 290 µs for a function call and 560 µs for the
  interactive form, as measured earlier on this kind of machine. It is a reference for the same SQL without durability, and no physical bound.
- *An order's latency:* four loopback round trips of 0.076 ms and one `fdatasync` of 0.14 ms, both measured before the runs, and those 290 µs: 0.7 ms. A cold refund needs one GET more: 31 ms.

| | Daily peak | With 8 analysts | Saturation | Returns (10% old refunds) | Flash sale | Interactive |
|---|---|---|---|---|---|---|
| Connections | 5,000 | 5,000 | 5,000 | 5,000 | 512 | 512 |
| Offered, a second | 40,000 | 40,000 | Closed loop | Closed loop | Closed loop | Closed loop |
| **Done, a second** | 39,937 | 41,511 | 72,752 | 41,063 | 57,444 | 25,817 |
| Limit, a second | 110,000 | 110,000 | 110,000 | 110,000 | 110,000 | 57,000 |
| Limit over done | | | 1.5 | 2.7 | 1.9 | 2.2 |
| **Order, ms:** p50 | 5.3 | 24.5 | 64 | 101 | 8.1 | 21 |
| p90 | 14.9 | 232 | 94 | 191 | 12.6 | 35 |
| p99 | 38 | 1,113 | 141 | 249 | 19 | 58 |
| Slowest | 129 | 1,683 | 339 | 481 | 124 | 111 |
| Refund, ms: p50, p99 | 5.8, 52 | 25, 1,111 | 67, 151 | 142, 301 | | 21, 59 |
| **Cores:** computing (user code) | 12.0 | 17.2 | 14.4 | 16.0 | 14.2 | 14.3 |
| Sending and receiving | 3.0 | 2.5 | 4.5 | 3.5 | 2.7 | 4.5 |
| Disk code, and idle in iowait | 0.5, 0.4 | 0.5, 0.3 | 0.4, 0.4 | 0.6, 0.3 | 0.5, 0.4 | 0.5, 0.3 |
| Wake-ups, polling and other kernel code | 3.8 | 3.9 | 3.1 | 3.7 | 2.9 | 3.3 |
| Idle | 11.2 | 7.4 | 8.7 | 6.6 | 10.7 | 8.8 |
| Stolen by the host | 2.1 | 1.0 | 1.1 | 3.1 | 0.7 | 0.5 |
| **Cores by role:** gateways | 7.0 | 5.4 | 6.6 | 5.4 | 7.0 | 7.7 |
| Backends | 4.4 | 3.8 | 5.4 | 6.2 | 4.8 | 7.4 |
| Page servers | 2.3 | 2.2 | 2.7 | 5.6 | 2.8 | 1.5 |
| Log nodes | 1.8 | 1.5 | 1.7 | 1.6 | 1.8 | 1.6 |
| Transcoder and compactor | 0.7 | 0.7 | 1.0 | 0.8 | 1.6 | 0.5 |
| `pgbench` | 2.9 | 1.9 | 4.7 | 3.7 | 2.0 | 3.5 |
| Query server and DuckDB | | 8.4 | | | | |
| **Waiting:** runnable threads without a core | 13.8 | 35.3 | 19.8 | 45.5 | 12.9 | 26.7 |
| Of which `pgbench` | 6.4 | 11.6 | 6.4 | 7.6 | 5.6 | 6.4 |
| A log entry's commit, mean ms | 1.7 | 1.7 | 2.2 | 2.2 | 1.9 | 1.3 |
| Of which a sync | 0.5 | 0.4 | 0.5 | 0.6 | 0.4 | 0.4 |
| Cold reads a second, and their mean ms | 147, 26 | 0 | 0 | 2,341, 15 | 0 | 0 |
| **Slowest 1% of orders:** share in 5% of the 0.1 s intervals | 79% | 42% | 24% | 25% | 33% | 24% |
| Cores stolen in their intervals | 5.6 | 3.0 | 1.2 | 3.2 | 0.7 | 0.6 |
| Analytics lag, p99 s | 3.7 | 3.7 | 4.0 | 3.6 | 3.9 | 3.4 |

The rows of cores cover the whole run, not only the fastest 90% of the requests. With two clients on the otherwise idle cluster, an order took 2.8 ms (p99 6.7), of which its log entry took 0.7.

## Why the slowest were slowest

- **Daily peak:** short stalls. Four fifths of the slowest orders ran in 5% of the intervals, in which the host stole 2.6 times its mean. Disk pressure hardly differed. That is a correlation; folds and compactions were not matched to the intervals.
  The p99 of 38 ms misses the goal of 20.
- **With analysts:** they share the cores here, and the run queues grow 2.6 times. The rate above the offered one shows that a backlog from the warm-up was still draining, so the p99 includes it.
- **Closed loops:** the clients wait for each other. 5,000 connections at 72,752 a second are 69 ms each, and the machine's counters are the same during the slowest orders.
- **Returns** is the hardest load. The page servers need 136 µs for each transaction instead of 37 at saturation, and 11 of their threads wait for a core. Orders, which read nothing cold, slow down with the refunds.

## What stands in the way

No speed work followed from this table.

- The rate is within twice the limit at saturation and in the flash sale, and not for returns or the interactive form. The typical order takes 4 times its limit on an idle cluster, and 7 times at the daily peak.
- In every load, 7 to 11 cores are idle while 13 to 46 threads are runnable. At saturation a transaction takes 308 µs, so all 32 cores would give 104,000. Slow wake-ups of idle cores
  [explain up to half](tail-latency.md) of that; the rest is unexplained. `pgbench` is a sixth to a half of those threads, so the clients' own delay is in every latency above.
- The disk and the log limit no load: together they take about 2 cores and 2 ms.
- The candidates, in order: the page servers' CPU time for a cold row, the gateways' 90 to 170 µs for each function call, and the number of wake-ups.
