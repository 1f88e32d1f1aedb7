# explain_execute_into_temporary_fails

- **Found by:** A model that tested the core.
- **Symptom:** EXPLAIN ANALYZE EXECUTE of a prepared SELECT INTO TEMP fails with 0A000, "a temporary table with another access method". PostgreSQL creates the table.
- **Cause:** For EXPLAIN, `prepare_statement` (`crates/postgres/src/ddl/statements/adaptations.rs`) finds an `ExecuteStmt` and does not look up its statement. So `route_temporary_table` does not run, and the table gets the default access method.
- **Fix:** `ExplainOneQuery_hook` routes a copy of the INTO clause. Editing the prepared statement's plan was rejected: PostgreSQL builds it again after an invalidation, and the table's schema depends on each execution's `search_path`.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_explain_execute_into_temporary_fails.py`.
