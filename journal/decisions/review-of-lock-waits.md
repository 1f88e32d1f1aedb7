# Review of repeated increments and evicted table lock waiters

An independent test of [repeated increments](increment-convoy.md) and of the [eviction of table lock waiters](../bugs/table_lock_waiters_exhaust_backends.md),
on two compute nodes of a development build. It found no loss, wrong sum or hang.

## Increments

Each case ran with 6 to 30 waiters behind one holder, and again on stock PostgreSQL.

| Case | Result |
|---|---|
| A CHECK's bound, a guard in WHERE, an overflow, RETURNING of the sum or another column, a subquery on a row that the holder changes, a deletion, REPEATABLE READ | As in PostgreSQL |
| A function that increments two rows, behind a lock of 14 s | As in PostgreSQL |
| `lock_timeout`, `statement_timeout` and `transaction_timeout` of 3 s | The same errors, after at most 7.0, 3.2 and 6.2 s. PostgreSQL took 6.2, 3.4 and 4.2 s |
| Cancellation, termination, disconnection with `client_connection_check_interval` | As in PostgreSQL |
| A deadlock through a waiter's other row, a block's row, an advisory lock, or the holder's ALTER TABLE | Resolved in 1.4 to 2.3 s. In two cases one or two waiters got 40P01 besides the holder, which was PostgreSQL's only victim |
| The holder deletes the row and inserts its key again | 8 of 12 waiters update the new row, and none in PostgreSQL |
| Another session's TRUNCATE or table rewrite | It overtakes 4 of 12 waiters, and none in PostgreSQL |

In the last two cases the waiters were not listed, and their results equal those of a later start. Repeated increments were later reverted, because such waiters also read at a later snapshot.

**Open: `transaction_timeout` omits the time in a row's queue,** because the gateway does not know that setting. With 48 waiters on one node and 2 s, the last one ended after 12.3 s,
and after 2.4 s in PostgreSQL. `test_row_queue_ignores_transaction_timeout.py` shows it.

48 clients then incremented two of four rows for 25 s, half of them with a timeout, beside locks of up to 3 s. In four such runs each page server, and then the log leader, was killed for 8 s.
Every acknowledged call was stored once, no failed call was stored, and the sums were exact.

## Eviction

**Fixed: a queue that advanced was evicted.** The test for a stall was the age of the first waiter, which includes its time further back. With `max_backends = 10`, some of 20 clients that
each held an advisory lock for 0.5 s got 40001. The reporter now measures how long a lock has had the same first waiter.

With `max_backends = 12` and 25 waiters, the holder always committed, evicted transactions stored nothing, and a block kept the work before its savepoint. ALTER TABLE, TRUNCATE and
CREATE INDEX CONCURRENTLY succeeded. VACUUM and CREATE VIEW got 40001, as the manual now states.

**Rejected.** Evicting the waiters for strong lock modes last was built and changed nothing. Such statements first wait for their turn in the page server, outside PostgreSQL's queue,
and VACUUM first requests ACCESS SHARE.
