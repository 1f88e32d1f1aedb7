# Checking the promises at the full rate

**Problem.** The fault test commits about 130 transactions a second and checks them in Python. Batching, the row cache and
the hot-row hand-over matter only under load, and a run at 40,000 a second has millions of transactions.

## Clients

| Option | Why not, or why |
|---|---|
| pgbench | Records no results, and aborts at the first error |
| Rust on tokio-postgres | A second PostgreSQL client stack, with TLS, in a workspace where a changed feature rebuilds DataFusion |
| **libpq's asynchronous calls from asyncio, in several processes** | Chosen: the stock driver, with keepalives, and nothing to build |

## Checker

Each row carries a version and the sum of its writers' random tokens, so one reply identifies the exact set of writes that
it saw. A snapshot is one receipt count per session, plus totals of the other tables that the receipts predict. Every
check is then a join, and none is a search. With one run's records copied to 5 million operations, DuckDB took about 130
core-seconds and 16 GB, half of the time for the stale-read check.

Times are exact within one machine and compared with a bound on the skew between two. Since every machine uses every
compute node, the exact comparison already covers P3 across nodes.

## What went wrong

- **It missed a planted bug.** A log leader that skipped the validation of cached reads passed: 13,185 commits with no
  violation. A row cache learns of a commit within about a millisecond, and no read followed a price change that soon.
  Now the request after each such acknowledgement reads that product. At 350 commits a second on a machine with a load
  average near 400 that still found nothing. At 2,800 a second with reserved cores it found 6 stale reads in 32,013
  commits. So a clean run on overloaded client machines says little about P3.
- Listing three examples of a stale read took minutes, because DuckDB planned the ASOF join as a nested loop.
- The final check for leaked locks used `SELECT ... FOR UPDATE`, which takes one round trip per row: 20 s for 20,000 rows,
  against 0.3 s for an UPDATE that is rolled back.

## What it found

- DuckDB got 403 on a query of two tables without files. It applies a single storage credential to the table's whole
  `location`, which is the bucket. The old checker accepted every analytics error, so it could not have noticed.
- A compute node that never served again. The gateway slept 100 ms after each connection that a canceled backend had
  abandoned, and backends with a timeout abandoned them faster. Locally it showed as a timeout after a restart (seed 102). On
  separate machines it cut the rate by over 90%, beginning before any fault: a sequence refill waited for a new connection
  while other backends held hot rows and waited for that refill. That run was not checked.
- A statement timeout during a backend's first connection to the gateway gave 58000 instead of 57014.
- A compute node that had just restarted gave 42883 for a function whose creation was acknowledged. DDL skips a node that is
  loading its catalog, and the node accepted clients before it had caught up. It now catches up first. That narrows the window
  but cannot close it, also for a paused node, because PostgreSQL has no hook before parsing. The check first called the function at
  once. It now takes a position on that node first, which is what the design promises, so it is weaker than the version that failed.

## Earlier test changes, reviewed

| Change | Verdict |
|---|---|
| The page server without a usable disk (573c8ab) | Too lax. It no longer checked that the flush had failed, and the healthy replica could answer. It now kills that replica and compares exact counts |
| The speculation race on an uncontended row (6b202aa) | As strict: the race is on the written row, and only the row that is read changed |
| Accepting DuckDB's abort (6b202aa) | Too lax: it accepted any SIGABRT. The first replacement made every exit fail, in the belief that the abort needed credential refresh. Seed 42 disproved that: DuckDB also aborts when the GET of a manifest fails. Only that abort is accepted now |
| Waiting for Trino's worker (79c11d6) | As strict: it retries one error of Trino's own start |
| The simulator's deposed owner (7d0b89e) | Stricter: it only appends a case |
| The Flight SQL timeout (34ef496) | Too lax: a query that hung for 60 s counted as an ordinary error, as did every analytics error and XX001. A timeout now needs a fault of the query server |
| Waiting for the flush of the page server without a disk (0df41ed) | As strict: it still requires a layer file after the directory returns. Only the time of the flush is free, and that was never promised |
| A new name for each prepare request (d5b1ba2) | As strict: no SQLSTATE was added to the accepted ones, and a failed prepare is still recorded as an error |

## Runs

| Where, build | Faults | Acknowledged writes | Median per second | Violations |
|---|---|---|---|---|
| One overloaded machine, f4bcbe7, seed 101 | 20 single, 8 combined, a total crash | 141,918 | 297 | 0 |
| The same, 2b93633, seed 102, five log nodes | 4 single, 8 combined, a total crash | 101,280 | 749 | 0 |
| 27 machines, development build of 2b93633 | Kills, pauses, cuts and power loss | 6,459,006 | 36,586 | 0 |
| 27 machines, release build of edaddb0 | The same | 8,172,343 | 40,019 | 0 |
| One overloaded machine, 70e3975, seed 71, 20 customers | 14 single, 4 combined, a total crash; 6,936 hand-overs inside a group | 114,082 | 279 | 0 |
| 54 machines, development build of 8cde82c | [Splits, kills, pauses and power losses](superseded-measurements.md#the-stress-test-on-54-machines) | 7,649,628 | 45,651 | 0 |

In the third run, about 30 sessions per compute node were waiting for row locks when sampled, for 2.5 s on average and up
to 8.5 s. A queue of 330 sessions that takes 8 s is one row at about 40 commits a second, and the busiest customer was offered
about 34. It was that slow because [the backoff had switched hand-overs off](hot-row-hand-over.md#the-backoff-switched-it-off), so
each lock was held until its commit was replayed. That run's records are gone, so this is inferred from a local reproduction.

That was not the whole cause. In the last run a tenth of all commits followed a hand-over, and the three busiest customers still
had medians of 76 to 269 ms, against 40 ms for all orders, and a p99 of up to 5.2 s. They took about 40 writes a second each, so
a queue left by a fault drains slowly. What bounds such a row was not measured. The suspects are the transactions that cannot
pass it on: interactive ones hold it across the client's round trips, and a cart reads after its lock.

The first `check` of that run was killed for lack of memory, in a new summary with a quantile for each of 200,000 customers.
The same records were checked again after that query was changed.

## Directed reads on an idle cluster

Under load a row cache is refreshed every millisecond, so the stress test rarely meets a stale one. On an idle cluster it is
stale almost always. Reading the day's fast paths suggested a loop of "write on one node, read on another" for each shape of
statement, which became `tests/transactions/test_cached_reads.py`. Two violations of P3 came out of it:

| Read | Stale results | Cause |
|---|---|---|
| A cursor that a function opens inside BEGIN | 228 of 240 | The cursor kept the speculation's position after the statement had ended |
| `SELECT ... FOR KEY SHARE` by primary key | 35 of 400 on a loaded machine | The row came with the lock, and this mode does not wait for an update that the owner has yet to apply |

The second now reads at the snapshot unless it needs only key columns, so a foreign key check still takes one request.
