# xmax_forgets_released_lock

- **Found by:** A model that read the caveats in the project's own docs.
- **Symptom:** After a lock, update or delete is rolled back, `xmax` is 0 where PostgreSQL keeps the id. After a rolled-back lock of an own row, so is that of the next UPDATE's RETURNING. An upsert's `xmax = 0` agreed in 20 such cases.
- **Cause:** `xmax` is computed from the current locks and versions.
- **Open,** and not attempted. A heap writes the id into the row. Here each lock and each rollback would have to write to the log. Own rows alone could be fixed, which would leave the bug.
- **Test:** `tests/regressions/test_xmax_forgets_released_lock.py`.
