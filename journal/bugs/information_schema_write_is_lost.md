# information_schema_write_is_lost

- **Found by:** A model that tested the core.
- **Symptom:** INSERT, DELETE and TRUNCATE on the `sql_*` tables of `information_schema` succeed. Other nodes keep the old rows, and so does the writer's node after its restart. Only a superuser has these privileges by default.
- **Cause:** `initdb` creates these tables as local heap tables. They are neither stored nor among the replicated catalogs, and `check_catalog_edit` (`crates/postgres/src/ddl/statements/refusals.rs`) refuses only `STORAGE_CATALOGS`.
- **Fix:** `check_builtin_table` refuses INSERT, COPY, UPDATE, DELETE and TRUNCATE of such a table with 0A000, as its rewrite is refused.
- **Open:** PostgreSQL accepts these writes. Replicating them was not built: catalog rows are replicated by their unique key, and these tables have none.
- **Cost:** That refusal.
- **Tests:** `tests/ddl/regressions/test_information_schema_write_is_lost.py`.
