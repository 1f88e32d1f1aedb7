# Transaction blocks and short batches on the backend pool

**Problem.** With the pool, the interactive form of the standard mix fell from 19,000 to between 13,000 and 16,000 a second on 32 cores,
against 16,500 for the peer. The target is 1.5 times the peer. Reads by key ran at 0.4 times one PostgreSQL server.

**Result.** The interactive form is back at about the rate of 37e69a6, and still below the peer on 12 cores. Short batches need half the
backend time. TPC-B and sysbench remain slower than on 37e69a6.

**Method.** Every role and the load generator ran on 12 cores of the 32-core machine, with 200,000 orders and two compute nodes unless
stated. Compilers and tests used the other 20 cores, and identical runs differed by up to a half. Times and context switches by thread are
from `/proc/PID/task/*/schedstat`. Two methods resolved differences below that noise: switching an option every 200 ms within one run, and
running two clusters at the same time.

## Where the time went

Release build, 384 clients, 5,991 a second against 9,135 for the peer. A transaction has 5.25 statements.

| For each transaction | CPU µs | Context switches | Peer, µs |
|---|---|---|---|
| Backends | 861 | 9.7 | 1,050, with standbys |
| Gateways | 525 | 1.2 | |
| Log | 189 | 2.4 | |
| Page servers | 131 | 1.3 | |
| `pgbench` | about 200 | | 196 |

Of the expected savings, prefetching and the deferred commit did happen. BEGIN still woke a backend, and each INSERT and each row lock woke
it a second time. A block held its admission permit only during BEGIN. The pool grew to one backend for each client, as it must while every
client is inside a block.

Half of the gateway's time is in the kernel, mostly in `sendto` and `futex`. On this virtual machine the wake-up of an idle core is the
largest item: `_raw_spin_unlock_irqrestore`, where the interrupt is sent, has 20 to 40% of the gateway's samples. The user-level profiles
of the gateway and the backends are flat.

## Roofline

| Unit cost, measured | µs |
|---|---|
| A statement in `pgbench` | 25 to 37 |
| A statement or a storage request in the gateway | 40 to 50 |
| A step of a backend that has slept | 70 to 90 in the mix; 45 for a read by key |
| The same without sleeping | 20 for a read by key; 70 for a whole function call of the mix |

| Computed from these | `pgbench` | Gateway | Backend | Storage | In all | Of the peer's rate |
|---|---|---|---|---|---|---|
| A block that holds its backend, one wake-up for each statement after BEGIN | 180 | 330 | 340 | 250 | 1,100 | 1.1 |
| A block that leaves its backend between statements | 180 | 330 | 150 | 250 | 910 | 1.4 |
| A read by key, against 55 µs in stock PostgreSQL | 22 | 40 | 20 | 3 | 85 | 0.65 |

So neither target is within reach of this design on 12 cores. On 32, storage batches more and costs about half as much.

## What gained

### BEGIN and insert checks in the gateway

Release build, 384 clients, three rounds on one cluster. The first round ran while the host was busier.

| | Per second | Backend µs | Backend switches | Gateway µs |
|---|---|---|---|---|
| Neither | 4,852, 7,502, 7,690 | 1,103, 719, 721 | 10.7, 10.4, 10.4 | 618, 485, 494 |
| Deferred BEGIN | 6,511, 8,637, 8,155 | 838, 609, 647 | 8.8, 8.8, 9.1 | 483, 438, 467 |
| And deferred checks | 8,564, 8,897, 9,252 | 694, 556, 548 | 7.1, 6.8, 6.9 | 452, 400, 411 |

The gateway recognizes BEGIN by repeating a reply that the session has already received for the same bytes, so it parses no SQL. Two
mistakes: one remembered batch covered only 56% of the blocks, because `pgbench` prepares BEGIN under one name for each script; and a BEGIN
inside a block sends its warning early, so the first version remembered half a reply. The differential test found that.

If the gateway's checks do not pass, the backend repeats them and raises the error while it is still inside ReadyForQuery. PostgreSQL treats
that like an error at Sync, so no extra protocol message is needed.

### Queues on running backends

A session appends its dispatch to the queue of a backend that is running another short batch. The earlier limit on executing backends
(ddf1fc1, removed by d86a2c4) had failed because each backend still slept between batches, and then waited for a core.

Release build, alternating, `backend_queue_depth` 0 and 16:

| | Per second, without | With | Backend µs, without | With |
|---|---|---|---|---|
| Function form, 512 clients | 36,620, 33,587, 41,302 | 37,549, 42,409, 36,727 | 146, 139, 121 | 78, 64, 77 |
| Flash sale, 256 | 26,670, 25,341, 27,546 | 32,050, 32,428, 28,243 | 174, 179, 169 | 69, 69, 69 |
| Reads by key, 256 | 84,236, 91,888, 132,092 | 111,564, 112,995, 96,391 | 48, 43, 29 | 20, 20, 20 |

Switches fall from 1.2 to between 0.1 and 0.2. The rate gains less than the CPU time, and lost in the third round, where the host favoured the
run without queues: one more core is idle, and the gateway is now the larger half of a compute node. A development build took 84, 36 and 26 µs
for a read at depths of 0, 8 and 24.

### One plan for all names of a statement

sysbench gives each connection's statements random names. Each backend parsed and planned them again for each session, and exceeded its limit
of retained names. A name now takes over the plan of another name with the same definition. sysbench went from 0.75 and 0.63 times 37e69a6 to
0.83 to 1.00, but the first figures are of a development build, so that overstates the gain.

## What did not

| Change | Outcome |
|---|---|
| A backend that polls with `sched_yield` for 100 or 500 µs before it sleeps | Interactive form -18% and -41%, TPC-B -15% and -24%, reads +20% with one compute node. Not kept |
| No delay before a gateway thread parks (fbcc0c0 added 40 µs of `sched_yield`) | -3% for functions and reads, -7% for blocks, -11% for functions at 64 clients |
| That delay as a busy loop | -5 to -13% |
| 2 or 6 gateway threads for one node instead of 4 | Reads -32% and -4%, TPC-B -18% and -2%, functions +5% and -10%; one run each |
| Polling for I/O every 8 tasks instead of 61 | Within the noise |
| `request_batching = always` | Within the noise |
| Each backend pinned to a core; backends and the other roles on separate cores | No less CPU time, and more idle cores |
| Backends without `SCHED_BATCH` | Within the noise |
| 4 MiB each of PostgreSQL's and the extension's code in huge pages | Backend 598 µs against 656, and gateway 441 against 456, in simultaneous clusters. 3% in all does not justify replacing the server's mappings |
| 128 open blocks instead of 384 | Backend 616 µs against 688, but storage batches less, and the rate is lower. So admission does not cap blocks further |

One to four cores are idle in every run, also the peer's, while threads wait for a core. See [scheduling](scheduling.md).

## Not built

| Option | Reason |
|---|---|
| A block that leaves its backend between statements | The only large step left. Its table locks must still block DDL, show in `pg_locks` and take part in deadlock detection, so every strong lock would first have to put such blocks back on backends |
| The gateway takes a predicted row lock before the statement | Saves one wake-up in the mix and three in TPC-B. The row would be locked while the statement waits for a table lock, which can deadlock where PostgreSQL does not |
| Key reservations for inserts in blocks | A revoked reservation would move a duplicate's error to another session's COMMIT |
| The next block's first statement queued behind a COMMIT | One wake-up of seven at most |

## Figures

Release builds. Each ratio is of adjacent runs of 4 or 5 s.

| | Waterline per second | Against | Ratio |
|---|---|---|---|
| Interactive form, 384 clients | 6,887, 8,239, 7,345; later 9,039, 8,510, 8,584 | the peer | 0.76, 0.96, 0.89; 0.75, 0.82, 0.90 |
| The same on 37e69a6 | 8,526, 8,506, 9,527 | the peer | 0.87, 0.84, 0.92 |
| Function form, 512 clients | 36,930, 47,938, 42,631 | the peer at 256 | 2.48, 3.08, 2.76 |
| Flash sale, 512 | 36,787, 39,958, 36,052 | the peer at 128 | 9.2, 11.4, 12.8 |
| Reads by key, 256 | 86,829, 80,465, 106,383 | one PostgreSQL server | 0.54, 0.52, 0.60 |
| | | 37e69a6 | 1.23, 1.13, 1.68 |
| TPC-B, 64 | 4,540, 4,749, 3,687 | 37e69a6 | 0.90, 1.14, 0.81 |
| sysbench `oltp_read_write`, 64 | 1,257, 1,242, 1,188 | 37e69a6 | 0.87, 0.83, 1.00 |
| An ORM's checkout, 128 | 3,890, 4,536, 4,584 | 37e69a6 | 1.33, 1.17, 1.21 |

TPC-B and sysbench have few clients and many short statements, and each statement now passes the gateway twice. The searches for the rate at a p99 of
20 ms gave no ratio, since on the shared machine the peer kept that p99 at no rate tried. Waterline kept it at 8,453 a second in the function form and 1,624 in
the interactive form, in one search each.

5,000 clients logged in without TLS and ran a query in 0.95, 0.77 and 0.73 s, beside 10,000 transactions a second. That load's p99 in its worst second
was 22, 26 and 24 ms meanwhile, and 49, 25 and 20 ms as they left.
