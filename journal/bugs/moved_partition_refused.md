# The catalog refused a table with a partition from another table

- **Found by** a model that tested DDL.
- **Symptom.** DuckDB got 400 for the whole table.
- **Cause.** ATTACH compared attribute numbers, not the field ids that storage keeps for existing files.
- **Fix.** A partition's ids come from its root's stored ids, and ATTACH rewrites a table whose stored ids differ. A dropped
  column keeps no id that the root may use later.
- **Cost.** By count, one read of the control state for a commit that describes a partition, and one for ATTACH.
- **Test.** `tests/ddl/regressions/test_moved_partition_refused.py`.
