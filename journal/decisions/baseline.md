# The baseline

The tag `baseline` is commit c3da336, the first at which the whole main job and its tests held. Later versions are timed
against it with `cargo xtask bench`, whose last line has transactions per second and p99. It already has the row cache,
speculation and the hand-over of hot rows. Later commits changed the stored formats, so they do not open its clusters.

## What was run there

On a 32-core AMD EPYC virtual machine that other work kept at a load average of 100 to 190:

| Command | Result |
|---|---|
| `cargo xtask test` | Lint, audit, the Rust tests and 311 cluster tests passed |
| `cargo xtask demo` | 2,528 transactions per second at a p99 of 77 ms, with equal reports in three engines |
| `cargo xtask install --prefix DIR` | The installed command started a cluster and answered a query |
| `cargo xtask test --full-size tests/transactions/test_main_job.py`, release build | 6 passed: 5 million orders, evicted, 30 ms of latency, both forms and all three mixes on two compute nodes |

Commit 8bddaba had failed a test of the Rust client once. A fresh cluster moves shards to their preferred owners, and a
planned move takes a shard as soon as nothing is locked in it. A transaction that had released its locks there at a savepoint still
named the old epoch. The first fix forgot the epoch too early, so that a deposed owner's report of an absent row could have
reached a client.

## Speed

Release builds on an idle 32-core machine, alternating, both under 9d8b4b2's benchmark, which warms up on the measured connections:
`cargo xtask bench --orders 1000000 --clients 256 --duration 10 --warmup 3`.

| Commit | Transactions per second | p99 ms | CPU µs: all, compute, log, page servers |
|---|---|---|---|
| `baseline` | 20,472 / 23,186 / 26,161 | 30.9 / 24.9 / 21.6 | 790-882, 615-680, 59-68, 41-48 |
| 9d8b4b2 | 35,093 / 31,445 / 32,519 | 18.1 / 18.1 / 17.9 | 540-567, 396-421, 36-39, 38-40 |

The medians differ by a factor of 1.40. The later commit left 14 of the 32 cores idle, so its limit at 256 clients is latency or the
eight threads of the gateways. With 512 clients it ran 40,113 to 42,450.
