# Review of lock-free commits on compute nodes

No lost update, wrong answer or new error was found. Increments [waited for marks that had no lock](../bugs/increment_waits_for_mark_without_lock.md), now for 0.1 s instead of 1 s.
The [race of a hand-over](../bugs/hand_over_loses_increment.md) has a test, which loses an increment without its fix.

| Tried on real processes, with two compute nodes, one run each | Result |
|---|---|
| 21 clients on two rows for 35 s, with a restart of the log leader and of a page server. Increments, with and without cancel requests and timeouts of 5 to 250 ms; other updates; upserts; blocks at each isolation level, with savepoints, SKIP LOCKED, FOR SHARE and LOCK TABLE | The ledger had exactly the 14,671 acknowledged commits, and none of the 496 canceled ones. READ COMMITTED got no other error. The slowest transaction took 0.57 s. One node committed 1,068 hand-overs and 6,120 increments |
| `ON CONFLICT DO UPDATE ... WHERE`, right after another node's batch has locked and then updated the row | All 40 saw the update |
| `ON CONFLICT DO NOTHING` beside a block that has locked and then updated the row | It waits, as in PostgreSQL |
| 40 clients that increment one row, with delays of up to 40 ms and a lock of several seconds, on one compute node, twice | Increments resumed within a second of the release, so the convoy's test stays without `xfail`. The waiters that had expired still ran one at a time |

Only read:

- Every row lock passes through `lock_targets`, and every table lock through `mark_tables`. Lock recovery leaves marks alone.
- A batch that locks a row and then updates it no longer announces the update to the owner. From its submission until its replay, a duplicate check therefore does not wait for it.
  The key exists before and after, and `DO UPDATE` locks the row, so no result in READ COMMITTED depends on it.

| Test that had changed | Judgment |
|---|---|
| An increment at a new log leader | The old conflict was no promise. A gateway runs the batch again after one, and the test checks the exact value for either outcome |
| The convoy | The old test bounded the exclusive locks, which nothing promises. The new one checks the symptom: the next increment passes their queue |
| The simulator's read from a deposed owner | Only that planted fault turns lock-free commits off, which is a supported setting. The runs without a planted fault keep them on and check the same reads |

Two tests could fail on a slow machine. One took an increment's wait, which is now at most 1 s, for unlimited. The other held a lock across an election with a fence after 0.6 s.
