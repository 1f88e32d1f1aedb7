# ANALYZE hid later triggers and partitions from its node

- **Found by** a model that tested indexes and DDL.
- **Symptom.** A node admitted rows that violate a foreign key, skipped a trigger, or read no partition.
- **Cause.** ANALYZE clears a hint flag of `pg_class` on its own node. DDL on another node finds the flag set, and publishes no row.
- **Fix.** A node sets the flag for each row of `pg_index`, `pg_inherits`, `pg_rewrite` and `pg_trigger` that it applies or loads, which also repairs
  stored rows. Sending the flags would have changed a format. A flag that is set needlessly may still differ between nodes.
- **Cost.** One lookup for each such relation.
- **Tests.** `tests/ddl/regressions/test_analyze_hides_later_triggers.py`, and `tests/upgrade/test_damaged_catalog.py` for the repair.
