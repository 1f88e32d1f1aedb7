# Checking concurrent histories

**Problem.** Speculation, hand-over and eviction interact in more ways than scenarios can list, and each fast path is a new
way to return a stale row.

## The graph

| Option | Outcome |
|---|---|
| One vertex for each transaction, as in the thesis *Weak Consistency* | Not enough. READ COMMITTED then forbids only G0 and G1, so a statement that reads half of a commit passes. |
| **One vertex for each commit and each snapshot** | Chosen. A snapshot is a statement in READ COMMITTED and a transaction otherwise, so any cycle is an anomaly, and levels can be mixed in one history. Real time is one more kind of edge. SERIALIZABLE merges each transaction's vertices. |

A key that a predicate did not match has an unknown version. The candidates are the versions that do not match and that real
time allows. Only the changes to the match before and after all candidates give edges, because a serializable order need not
respect the others. A register is inserted at most once, since two absent versions could not be told apart, so re-inserts
are left to scenario tests.

## Checking the checker

Stock PostgreSQL 18 gave no anomaly in eight histories of 4,000 transactions. Checked against REPEATABLE READ, its two READ
COMMITTED histories gave 31 and 45 G-single cycles and 5 and 8 lost updates. Checked against SERIALIZABLE, its REPEATABLE READ
histories reached the limit of 200 reported G2 cycles. The other anomalies have written histories in `test_history_checker.py`.

## What it missed

The first version used only tables with a primary key and found nothing. PostgreSQL's isolation suite then hung once in an
upsert on a table without one. Such rows are inserted without a lock, so an owner that lagged the log reported the row behind
an index entry as absent, and the transaction cached that answer. A lock request that expects a row now asks again if the
owner is behind the transaction's position, and every fourth seed has no primary keys.
