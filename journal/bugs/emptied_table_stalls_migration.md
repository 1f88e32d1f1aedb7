# emptied_table_stalls_migration

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** If a table above 32 MiB had a page range or an export without a visible row, `migrate start` retried "job N does not have 2 finished tasks" indefinitely.
- **Cause:** A transaction that writes nothing commits no `FinishTask`, and the copy did not account for that.
- **Fix:** After a COPY of 0 rows the command commits `FinishTask` with no blocks itself, as an index build does, so no record changes. `waterline load` needs no change: its readers create no task without a row.
- **Cost:** One commit for each empty task.
- **Tests:** `tests/operations/regressions/test_emptied_table_stalls_migration.py`.
