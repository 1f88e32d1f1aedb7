# A failing ANALYZE stopped the purge of statistics

Found by a model that tested the fixes of storage.

**Symptom.** One table whose statistics expression divided by zero kept the deleted values of other tables in `pg_stats`.

**Cause.** The worker exited at that table in every round.

**Fix.** After an error that the statement itself caused, the worker only removes that table's statistics, and continues.

**Cost.** Such a table has no statistics until its ANALYZE succeeds.

**Test.** `tests/tiering/regressions/test_failed_analyze_stops_statistics_purge.py`, which fails on a0916a8.
