# first_read_follows_wait

- **Found by:** A model that compared the neighbours of [hand_over_repeats_waiter](hand_over_repeats_waiter.md) with stock PostgreSQL.
- **Symptom:** `UPDATE charges SET amount = get_price() WHERE id = 1` waited for its row, and stored a price that was committed during the wait. So did a subquery after an upsert, an insert, a function, an advisory lock or `pg_sleep`, also in a block.
- **Cause:** A snapshot gets its position at its first read, and these statements waited before that.
- **Fix:** Before such a wait, a running query gets its position if its plan has a subplan or a user's function that could read later. The nested statement that waits keeps its own lock by key.
- **Replaced** by [wait epochs](../decisions/wait-epochs.md), because it missed table locks and the stable functions of CHECK constraints and triggers.
- **Cost:** One request for a position, unless the statement speculates or has a recent one. A lock by primary key in a statement that calls a user's or an extension's function now reads the row first, as with a further WHERE condition. On a hot row it then gets no hand-over and waits with its backend. Increments are unchanged. Not measured.
- **Test:** `tests/transactions/regressions/test_first_read_follows_wait.py`.
