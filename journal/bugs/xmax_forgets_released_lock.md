# xmax_forgets_released_lock

- **Found by:** A model that read the caveats in the project's own docs.
- **Symptom:** After a lock, update or delete is rolled back, `xmax` is 0 where PostgreSQL keeps the id. After a rolled-back lock of an own row, so is that of the next UPDATE's RETURNING. An upsert's `xmax = 0` agreed in 20 such cases.
- **Cause:** `xmax` was computed from the current locks and versions.
- **Rejected:** Storing it. A heap writes the id into the row. Here each lock and each rollback would have to write to the log.
- **Failed:** A list of locked versions in the backend, which no rollback clears, passes the test. But `xmax` was still 0 in four of six further cases, in all of which PostgreSQL has an id: on another node after a rolled-back lock, a committed lock and a rolled-back DELETE, and after the commit of a locked own row. The answer then depends on the backend, and the list grows without a limit.
- **Fix:** Reading `xmax` fails with 0A000, as `xmin` does. The exception is the new row in an INSERT's RETURNING, whose value is exact: 0 after an insert, and the transaction's id after ON CONFLICT DO UPDATE. The planner refuses a statement that inserts nothing, and the slot the remaining cases. The lock probes and the marks on own writes are deleted.
- **Cost:** `WHERE xmax <> 0` no longer lists locked rows. An UPDATE saves one look-up for each row.
- **Test:** `tests/transactions/regressions/test_xmax_forgets_released_lock.py`.
