# expression_reads_after_wait

- **Found by:** A model that tested the fixes of isolation and row locks.
- **Symptom:** In `RETURN update_order() * get_price()`, the stable `get_price` saw a commit for which `update_order` had waited. So it did in a CALL's argument and in a one-row INSERT.
- **Cause:** [The earlier fix](first_read_follows_wait.md) knows only queries in the executor. It also exempted a one-row INSERT when the insert that waits is a nested function's.
- **Fixed in part:** That exemption now applies only to the innermost query. No query requests a position for a wait after a hand-over, which would fail its speculation.
- **Cost:** One request for a position in such an INSERT, unless it speculates or has a recent one. Not measured.
- **Fix:** Simple expressions and CALL stayed wrong, because PostgreSQL shows only the top of its stack of active snapshots. [Wait epochs](../decisions/wait-epochs.md) need no access to that stack, and replace the partial fix.
- **Failed:** PL/pgSQL's plugin numbered the caller's snapshot on entry to a volatile function, and the next wait gave it a position. That passes the test, but the answer stayed wrong with `update_order` in SQL, which has no such hook. A loop of 10,000 assignments from an inserting function took 2.4 to 3.7 s, against 1.6 to 3.4 s with an earlier build, on a busy machine.
- **Test:** `tests/transactions/regressions/test_expression_reads_after_wait.py`.
