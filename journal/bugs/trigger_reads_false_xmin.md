# trigger_reads_false_xmin

- **Found by:** A model that tested statements.
- **Symptom:** `OLD.xmin` in a PL/pgSQL trigger was a tuple length, and `xmin` in a policy or WHEN clause a constant.
- **Cause:** Only the planner refused these columns, and it sees neither.
- **Fix:** The slot refuses `xmin` except for the one read of ON CONFLICT, and a row trigger that names such a field of OLD or NEW fails with 0A000 when it starts. A faithful value is impossible, since versions store no transaction id. The refusal is an open issue, listed under `copied_record_reads_false_xmin`. A trigger in C still reads a meaningless header.
- **Cost:** A trigger that names such a field fails even if that branch would not run.
- **Tests:** `tests/transactions/regressions/test_trigger_reads_false_xmin.py`.
