# One query read at two positions

Found by a model that tested the fixes of sequences and past reads.

**Symptom.** Two identical subqueries around `set_config('waterline.read_lsn', ...)` counted 2 and 1 rows.

**Cause.** Each scan read the setting when it began.

**Fix.** A running query keeps the value under which it started. A statement that one of its functions starts takes the current value.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_query_follows_changed_read_lsn.py`, which fails on ddf9c8c.
