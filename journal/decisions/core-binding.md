# Why a third of the cores were idle

The commit "Remove core binding" deleted this mechanism. [The open loop's tail](tail-latency.md) corrects the cause given here.

**Problem.** With the event loops, the function form stopped at 70,000 a second and 21 of 32 cores, with no thread above 65% except the one that polls.

**Method.** An idle 32-core virtual machine, a release build, one compute node, 400,000 orders, `pgbench` with 512 clients, and 3.6 s after a warm-up. Each thread's running and waiting time came from
`/proc/PID/task/*/schedstat`, and each phase's latency from temporary counters. The defaults ran four times, and each variant once or twice, so a tenth is noise.

## The cause

No variant without affinities or spinning threads used more than 23.2 cores. In the interactive form about 35 threads were waiting for a core on average while 10 cores were idle. An event loop ran for 58% of the time and waited
for 32%, so it was saturated. This kernel [packs tasks onto few cores](scheduling.md); another kernel was not measured.

| Variant, in thousands a second | Function | Interactive |
|---|---|---|
| Defaults | 63.9, 73.3, 71.4, 71.4 | 16.7, 13.5 |
| Without the queue of remote wake-ups, which the other rows had | 68.6, 75.6 | 18.8 |
| 16 threads in `pgbench` | 68.6 | |
| Three log threads and two request threads | 65.7 | 15.7 |
| Log and request threads that never sleep | 68.6 | 15.4 |
| At most 0.4 ms between log entries | 67.6 | 16.6 |
| At least 0.2 ms between the writes of a storage connection | 59.1 | 14.2 |
| `request_batching = "always"` | 63.5 | |
| Backends poll for 60 µs | 70.1 | 11.9 |
| `gateway_poll_us = 0` | 66.2 | 14.2 |
| 6 loops instead of 11 | 72.4 | 13.4 |
| `backend_queue_depth = 4` | 68.4 | |
| No admission control and no periodic folds | 73.5 | |
| **A core for each busy gateway, log and request thread, and all else on the other cores** | 74.4 | **27.1** |
| The same, and each backend on one core | 75.6 | 19.1, with unbound loops |
| The bold row with 8 loops, 0.6 ms between entries and 0.15 ms between writes | 80.4, and 89.2 with 1,024 clients | |

The first guess was the storage thread's system call for each reply. "Wake an event loop's tasks through its doorbell" removed those, gained nothing, and the next commit removed it.

## The design

The bold row was set by a script, which also moved `pgbench`. The product's version differs in what a shared machine needs:

- Nodes claim cores by the names of abstract sockets, so two nodes or clusters never choose the same one, and a crash releases it.
- A thread has a core only while it is busy. It leaves if it waits there behind another program, or if it uses under 40% of it while the other cores are full.
- At least half of the cores stay with the backends.

**Cost.** A busy process reads its threads' times five times a second. Work that needs more than half of the cores for backends can lose the idle part of the claimed ones.

## The product's version on an idle machine

1515b78f, three runs by the [method of the headline figures](../../docs/reference/performance.md#method), closed loop, in thousands a second.

| Form and clients | Binding on | Off | p99 ms, on | Off |
|---|---|---|---|---|
| Function, 128 | 39.0, 39.7, 36.4 | 38.2, 38.3, 39.1 | 5.5, 5.5, 6.2 | 5.7, 5.6, 5.5 |
| Function, 512 | 65.7, 70.0, 59.3 | 69.1, 70.7, 71.2 | 16, 15, 17 | 14, 14, 14 |
| Interactive, 128 | 12.9, 17.4, 15.2 | 16.8, 18.1, 18.4 | 21, 15, 21 | 13, 11, 11 |
| Interactive, 512 | 18.5, 29.1, 22.9 | 22.5, 25.3, 24.9 | 72, 50, 65 | 41, 36, 36 |
| The same, two minutes later, after the reads by key | 29.3, 29.0, 29.4 | Not run | 47, 46, 48 | |
| Then with `enable_detached_blocks` off | 19.2, 19.3, 17.1 | Not run | 79, 74, 80 | |

Binding had the lower rate in 9 of 12 pairs, and the longer p99 in every interactive pair, so it is now off by default. The comparison is imperfect: the cluster
without binding always ran second, had less load before its interactive runs, and had no open-loop runs. Only bound runs reached 29,000. Detached blocks by themselves gain 1.5 times.

The rates at a p99 of 20 ms did not rise. cd63ffc had reached 41.8, 44.7 and 42.5 in the function form and 11.5, 12.6 and 12.8 in the interactive form, on another machine
where the peer's function form was also a fifth faster. Over the peer, that was 2.0 and 0.8, and it is now 2.0 and 0.65. These open-loop runs missed the limit, and the cause was not traced:

| Rate (p99 ms) | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Function | 56.1 (198), 46.3 (22) | 59.5 (66) | 50.4 (53), 41.4 (25) |
| Interactive | 15.8 (69), 13.2 (45) | 24.9 (98), 20.5 (42), 15.9 (21) | 19.7 (110), 16.1 (54), 12.5 (21) |
| Unprepared | 21.0 (86), 17.4 (90), 13.6 (23) | 23.1 (132), 18.9 (94), 14.9 (51) | 21.6 (256), 18.2 (114), 14.2 (25) |

## What remains

A function call takes 300 µs of CPU time here: 105 in its backend, 100 in the gateway with its polling, 35 in `pgbench`, 30 in the page servers and 25 in the log. All 32 cores would give
107,000 a second, so 88,000 at a p99 of 20 ms also needs less CPU time. With 6 loops the gateway took 77 µs. Of a call's 6.5 ms, 1.5 pass before its backend runs it, 1.0 in its lock request and 3.7 in its commit.

At 60,000 a second in an open loop, the p99 was 23 to 313 ms in every variant. In two open-loop runs that followed two others on their cluster, backends made 0.06 and 0.08 requests per transaction instead of 0.01, and the
p99 was 138 and 313 ms. The likely cause is the row cache's ring, which overwrote all products at once because they had been loaded at once. An old entry that is still read is now appended again, for one more bucket
look-up per insert. The other episodes were not traced.
