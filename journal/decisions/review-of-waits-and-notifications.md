# Independent test of notifications, and of four fixes of wrong answers

A model that wrote none of them read [notifications](notifications.md) and the fixes of [waits](../bugs/wait_epochs_review.md#fixes),
[CACHE 1 sequences](ordered-sequences.md#ranges-and-duplicate-checks), DROP OWNED and ClickHouse's decimals. It compared a development build with stock PostgreSQL:

- 16 notification scripts, with and without the backend pool: pipelined LISTEN and UNLISTEN, savepoints in blocks, COMMIT AND CHAIN, and a large commit.
- 28 interleavings with a table lock's holder, on the same node and on another: validating DDL, insert checks inside the wait, timeouts and deadlocks.
- 23 forms of multi-row INSERT with sequence values.

DROP OWNED and ClickHouse's decimals were only read, and showed no fault.

## Findings

| Finding | Cause | Fix | Cost |
|---|---|---|---|
| A queued function returned sequence value 30 with a price that a commit before value 23 had replaced. The same held for `last_value` and `clock_timestamp` (`queued_function_reads_before_its_value`) | The repeated attempt took a new value, and then read at the position of the wait | Such a value ends the replay. A batch with a later snapshot does not show as `Lock`, and equals one that was delayed | No request |
| After `pg_notify`, 12 of 20 listed waiters read after their wait | A notification counted as a write that ends the replay | Only data changes count | None |
| The first query of a REPEATABLE READ transaction saw the commits during its table lock wait (`first_query_reads_after_wait`) | The transaction's position was requested after parsing | It takes the wait's position, unless DDL has followed. Taking it after DDL too would turn the usual wait behind a rewrite into 40001 | One request after such a wait |
| `INSERT ... (b, a) VALUES (nextval(...), nextval(...)), ...` swapped the two values | Postponed calls ran in column order | The calls keep PostgreSQL's order | None |
| `SELECT nextval('s'), (SELECT last_value FROM s)` returned the state from before the call (`sequence_scan_misses_own_values`) | The page was refreshed only at the query's start. The first guess, that only an INSERT's input ran ahead, was not enough | The scan refreshes it again after a call, and such an input does not run ahead | One request for each scan that follows a call |
| With `backend_pool_size = 0`, UNLISTEN dropped 4 of 30 notifications that were committed just before it | The relay forwarded input before the feed had caught up | It waits first, and the queued notifications outlast the UNLISTEN | A read position before each transaction of a listener, as with the pool |
| A function waits for a key while it holds its next statement's table lock, which can deadlock (`insert_check_holds_table_lock`) | Insert checks are deferred | Open | |

A queued function that had locked another row gives that lock up. Its snapshots up to that lock are from the wait, and the later ones are new. PostgreSQL
gives the same history if it deschedules the backend just before that lock.

With the log paused, a cancel request stayed pending while a listener waited for a read position, and then gave 57014. With `backend_pool_size = 0`
it is lost, like one that precedes its statement. That is a cost of the UNLISTEN fix.

## Changed expectations

| Test | Verdict |
|---|---|
| `test_queued_function_takes_late_snapshot` | As strict: it waits for 20 `Lock` waits, as on PostgreSQL, and has more cases |
| `test_hand_over_repeats_waiter` | As strict: `transactionid` selects the same waiters as `Lock` did before |
| `test_rerun_restarts_lock_timeout` | It counts attempts instead of time. The old code repeated every trial, so one of five suffices |
| `test_ddl` | LISTEN and `pg_notify` are no longer refused |
| The sequence tests | Only `xfail` marks were removed, and cases added |
| The ClickHouse tests | The arithmetic is still compared, with `allow_decimal_rescaling`. The default's refusal has its own test |
