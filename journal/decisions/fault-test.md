# Checking the promises from outside

**Problem.** The simulator runs the state machines, but not PostgreSQL, the gateway, the page server's store, the catalog or
a real client. Those need a check on real processes that knows nothing of the implementation and can fail.

## The workload

| Option | Why not, or why |
|---|---|
| The order workload with its invariants | A sum stays right when a whole transaction is lost or a snapshot is stale, and pgbench aborts at the first error |
| List-append with a cycle search, as in Elle | Finds every anomaly, but a snapshot must return every list in full, so checking three engines at several snapshots a second grows quadratically |
| **Transfers that return and store both accounts' versions** | Chosen |

The versions give each account's order without a search. A client runs one transfer at a time and takes a new session id
after an unknown outcome, so the transfers in a snapshot are one prefix per session. A snapshot is then about 330 rows at any
length of history, and "prefixes of one order" is a comparison of vectors. `tests/faults/test_checker.py` plants 23 defects in a
history, and each is reported under its promise.

## Partitions

Network namespaces with packet filters need root, and addresses beyond loopback need TLS. Instead each node gets a
configuration in which its peers are at its own proxy. The proxy holds bytes rather than dropping them, which is what TCP
does after a short partition, and it delivers stale requests late. Two differences from a real network: a one-way cut
lets the open direction flow for ever, where real TCP would stall without acknowledgements; and a dead node's port accepts
and closes instead of refusing, so failover takes the slower path of a silent node.

## Results

On one heavily loaded 32-core machine, so the pauses are upper bounds:

| Run | Faults | Committed, failed, unknown | Snapshots | Violations |
|---|---|---|---|---|
| 3 log nodes, seed 11 | 7 kinds on the log leader, a follower and a page server; 15 combinations; every node killed | 27,261; 7,256; 13 | 4,551 | 0 |
| 5 log nodes, seed 12 | 7 kinds on each other role | 30,331; 7,841; 5 | 4,774 | 0 |

With one log node or page server down, the longest pause in commits was 2.0 s, except 4.9 s for a page server that could send
but not receive.

## Fast paths

A test that passes says nothing about a path that it never takes, so compute nodes now count them. The first reading showed
that the test had never sent a cached read to the leader, because a transfer reads only rows that it locks. Nor had it
committed after a hand-over, because most contended locks were not a transfer's last. Each got a client of its own.

Bulk statements are part of a transfer, so the existing checks give them an outcome and an order. A second history with its own
checker would have repeated all of that. The client computes what a statement adds to each table's total.

Bugs planted in the product, each in one run of two faults on a machine with a load average near 150:

| Planted bug | Found |
|---|---|
| A filtered column scan ignores the changes above the watermark | Yes, 18 wrong totals among the first 20 violations |
| A read beside its position is never repeated | Yes, 3 violations |
| The leader accepts every cached read | No. The run had about 50 such commits, and a cache is stale for a millisecond |
| A client accepts a position without its quorum | No. Probably the deposed leader steps down before its successor commits |
| A background check ignores duplicates | No: the last 208 keys, which are checked at the end, were duplicates too. Loads now share only earlier keys, and a second run found it |

The simulator has planted faults for the third and fourth.

### What it found

- A bulk UPDATE that met one lock took the rest of its batch row by row. It held two accounts for 43 s on a loaded machine, and
  failed the liveness check (seed 52). The batch now halves and doubles.
- Rows that the lock's holder then commits still cost the waiter two requests each: 5,092 for 2,500 rows, against 68 after a
  rollback. The writers' ranges overlap by 100 rows for that reason.
- `waterline hand-over` gave up after `retry_timeout_ms`, before the log's 10 s for a shard that is locked without a break.
- DuckDB read a manifest with another table's credential, got 403 and aborted, in about one of 100 queries that name a table
  more than once, on an overloaded machine and also without a fault. Its source replaces a table's credentials for each reference
  while the first reference's manifests are read in the background, so two entries now cover the manifests. That cause is not
  confirmed: thousands of such queries on idle tables never failed. One session for all of `iceberg/` would be safe by
  construction, but a shared bucket may hold other data there.
- A false 40P01 (seed 63). During an outage of the log, a statement waited for the lock of its own session's undecided
  transaction, which the wait-for graph still showed as waiting for that backend.
- At a load average of 200 to 290 the test itself starves. Four runs fell to a few commits a second, reads included, and failed
  the liveness check.

### The whole matrix, at 97b771d

Each run had 92 rounds and no violation. DuckDB was never denied a manifest.

| Run | Committed, of which batches | Snapshots | During faults: cached reads, hand-overs, background checks, lock batches, parallel scans |
|---|---|---|---|
| 3 log nodes, seed 61 | 183,756; 1,240 | 11,977 | 1,611; 24,423; 220; 11,191; 1,802 |
| 5 log nodes, seed 62 | 188,184; 1,471 | 12,808 | 1,843; 28,586; 277; 13,955; 2,156 |

## Wrong guesses

- The outage test first restarted each page server during the outage. A page server starts from the manifest, so it stays
  unready until the bucket returns. Only failover is promised; the test now checks that, and the recovery afterwards. Keeping the
  manifest on the page server's disk would lift the limit.
- The checker hung after a real power loss, because a dead machine closes no connection. Its clients now have keepalives and
  timeouts.
- Changing the membership under the same clients found that a removed log node kept answering fetches with empty batches,
  which stalled a page server that read from it.
- A test with a port in use found that a log node took the failed `bind` for a disk error and retried for ever.
- DuckDB first ran inside the checker. With the object store and the log both down, it aborted the process while refreshing
  credentials for a stale position, so it now runs in a child process.
