# migration_report_misses_nested_privilege

- **Found by:** A model that tested the gaps of earlier fixes.
- **Symptom:** If a check's function calls one that the owner may not execute, the report passes, and the copy fails after the slot's creation.
- **Cause:** The [report's query](migration_report_misses_partition_key_function.md) follows `pg_depend`, which has nothing about the body of a PL/pgSQL function.
- **Fix:** The report writes the first 1,000 rows of each table that calls a user's function to its scratch database, as the copy would, and refuses errors of class 42. This covers checks, domains, indexes and partition keys.
- **Open:** A privilege that only later rows need, as in an empty table, still fails after the report. Rejected: not evaluating checks, which would hide rows that violate one under the target's collation, and does not help domains or indexes.
- **Cost:** The report reads those rows from the source.
- **Tests:** `tests/operations/regressions/test_migration_report_misses_nested_privilege.py`, of which the open case is expected to fail.
