# A short read of a resident table failed in an outage of the object store

Found by a model that tested storage.

**Symptom.** `WHERE id > (SELECT max(id) - 10 ...)` on a resident table of 110,000 rows gave 58030.

**Cause.** A range whose size the planner overestimates counts as a large scan, which prefers the column files.

**Fix.** That of [hot_rows_fail_in_store_outage](hot_rows_fail_in_store_outage.md).

**Cost.** The read takes 6 s in an outage.

**Test.** `tests/pageserver/regressions/test_hot_range_read_in_outage.py`, which fails on a0916a8.
