# The gateway's event loops

The sections up to the port describe commit 6f70970.

**Problem.** On an idle 32-core machine reads by key left 23 cores idle, and ran slower than on 12 cores. The gateway was one multi-threaded
Tokio runtime, with one I/O driver and one doorbell. Four compute nodes of one thread each served a read in 24 to 28 µs, and one node of four threads in 37 to 44.

## Roofline

| Measured with a pipe on these virtual machines | µs |
|---|---|
| A round trip between two processes on one core | 6.5 |
| The same on two idle cores | 67 to 100 |
| The system call that wakes an idle core | 11 to 15 |

A statement of the peer crosses between processes twice. Ours crosses four times, and twice more for each round trip to storage, of which a
statement in a block needs one or two. So at 16 clients a statement takes 0.9 to 1.4 ms, and a new order in a block 6 ms.

## Options

An idle 32-core machine, an optimized development build, one compute node, runs of 2 s after a warm-up. Thousands a second, as ranges.

| | Runs | Interactive, 320 clients | Function, 512 | Reads, 256 | TPC-B, 64 |
|---|---|---|---|---|---|
| One runtime of 11 threads | 6 | 13.5-18.3 | 53-62 | 49-57 | 6.7-7.8 |
| 8 loops that poll only while busy | 2 | 14.8-18.9 | 65-77 | 201-207 | 6.7-7.4 |
| **8 loops that poll for 50 µs** | 2 | 17.9-19.5 | 76-77 | 220-224 | 8.3-8.7 |
| 300 µs | 2 | 17.4-19.6 | 75-80 | 232-247 | 7.4-9.6 |
| 300 µs without `sched_yield` | 2 | 17.5-18.1 | 77-79 | 243-246 | 9.2-9.4 |
| 5 loops | 2 | 12.9-15.6 | 65-77 | 150-178 | 7.2-9.3 |
| 12 loops | 2 | 17.6-19.4 | 72-75 | 215-230 | 7.2-7.6 |
| 24 loops, each on one core with its backends | 2 | 14.6-16.8 | 51-58 | 129-136 | 5.8-6.5 |
| 12 loops, each on two cores with its backends | 2 | 22.0-22.2 | 75-78 | 265-268 | 8.0-8.4 |
| 8 loops, and each backend on one core | 2 | 20.8-20.9 | 73-75 | 204 | 8.1-8.5 |

- A thread for each core was the first guess, and lost: each loop slept between its few events, and the backends' queues became short.
- Two cores for each loop were fastest, but divide a machine statically, and confine long queries. That was not kept.
- Storage connections stay on one further thread, since one for each loop would multiply the packets between machines.
- A poll was first extended by comparing each turn with the shortest ever. One reading that was too short made idle loops spin forever on two machines.

## Backend affinity

`enable_backend_affinity` binds only backends that use little CPU time, and only while they are many. With it, the interactive form kept a p99 of 20 ms
at 10,154, 8,511 and 6,471 a second, and without at 8,623, 7,322 and 5,638. On 8 cores of a busy machine, function calls ran at 22,732 and 21,998 with it,
against 22,381 and 27,171, and reads at 88,036 and 81,357 against 93,599 and 112,657. So it is off by default.

## Targets that are missed

| Target | Why |
|---|---|
| The interactive form at 1.5 times the peer | It costs as much CPU time as the peer, about 1,300 µs, of which a backend takes 450 to 550 where a function call takes 90. Its 5.25 statements also wait for storage, so its p99 is 12 ms at 5,000 a second, while the peer's is 6 to 8 ms at 9,000. The rate needs blocks that leave their backend, and the latency needs statements without a read position of their own. Neither was built: the first moves table locks out of PostgreSQL, and the second is the speculation that gave wrong answers. |
| A gain in TPC-B and sysbench | With 64 clients they are bound by latency, and each statement passes the gateway twice more than on 37e69a6. Polling recovered a tenth in TPC-B. |
| Function calls at 3 times the peer | 2.9 and 3.0 with 512 clients, and 2.0 to 2.7 with 1,024. The closed loop reaches 63,000 to 81,000 a second, but the open loop's p99 exceeds 20 ms earlier. The cause was not found. |

## PostgreSQL's suites on a small pool

The regression scripts of 18.6 ran in their parallel groups, under one `application_name`, with `backend_pool_size` 1 and 0. So did the isolation
specifications. `regress.so` was absent, and two specifications exceeded 200 s with both settings. The outputs differed only in `ctid` values, file paths and
the order of rows without ORDER BY, which once chose another row for an error. Two deadlock specifications differed under a step timeout of 8 s, and were
identical in three runs with 60 s.

## The port

The loops were ported without `enable_backend_affinity`, which [core binding](core-binding.md) replaces. That entry has the port's rates.

- **Idle CPU time.** A loop no longer polls after a sleep of over 5 ms. On a loaded machine an idle loop takes 0.07 to 0.3% of a core, and the storage thread, with the
  heartbeats and probes, 1.6%. That is 3.1% for 11 loops, against 1.4% for cd63ffc's runtime, so the goal of 1% for the whole gateway is missed.
- **Waiters.** With 1,024 clients the function form ran at 51,000 a second, against 68,600 with 512. A batch waited 14 ms for a backend, and only 65% of them went through a
  backend's queue, against 93%. By the code, a new queue was offered to waiters on any loop, which arrived after it had closed. Now only those of its own loop get it.
  That change was not timed on an idle machine.
