# table_lock_wait_repeats_function

- **Found by:** A model that compared the neighbours of [hand_over_repeats_waiter](hand_over_repeats_waiter.md) with stock PostgreSQL.
- **Symptom:** A function read a price and then visibly waited for a table lock. It returned the price that the holder committed. A subquery of its caller did too. The result is that of a call made after the commit.
- **Cause:** The speculation fails after the wait and runs again, and a caller's snapshot gets its position at its first read.
- **Fix:** PostgreSQL has no hook before it waits for a table lock, so the wait reporter acts instead, and the views hide the wait until it has. It cancels a speculation after 0.1 s, which runs again without speculating, and gives any other wait a position. [Wait epochs](../decisions/wait-epochs.md) has the options and the cost.
- **Failed:** A timer canceled a speculation within 1 ms of any wait for a PostgreSQL lock, and the batch ran again without speculating. That passes `test_earlier_read_is_kept`, though only by outrunning the holder's commit. But of 800 calls of an order function on one hot row, by 80 clients on 40 backends, 30 to 65 failed with 40001 after a LOCK TABLE, and 26 and 40 without one. None failed without the timer.
- **Also failed:** A position at the start of each query that calls a user's function and can read afterwards passes `test_caller_keeps_its_snapshot`, and failed none of those calls. But the function still runs again. It also misses PL/pgSQL's simple expressions, and keeps such queries from requesting their position together with their first rows.
- **Rejected, not built:** Not speculating while any strong table lock exists misses a lock that follows the start. It would also cost each hot row its increments during any REFRESH or CREATE INDEX: 811 updates a second without speculation, against about 15,000. An internal `lock_timeout` of 1 ms would show in `current_setting`, and a function's SET clause could restore it after the speculation.
- **Test:** `tests/ddl/regressions/test_table_lock_wait_repeats_function.py`.
