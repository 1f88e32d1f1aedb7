# migration_prefers_owner_search_path

- **Found by:** A model that tested the late fixes.
- **Symptom:** The NOLOGIN owner of a table had a `search_path` of its own, and the rows were written under the default one. The cutover succeeded with 5 in a generated column that is 20 in the source. If the path of the owner lacks the function, the copy fails after a report without a warning.
- **Cause:** The target computed stored generated columns itself, and guessed the environment of the source's writers. `format_write_script` preferred the owner's `search_path`, which applies only to logins of the owner. No guess can be right, because each writing session may have other settings.
- **Fix:** The copy and the stream carry the stored values. While `waterline.supplied_generated_columns` names a table, COPY and EXPLAIN ANALYZE of an INSERT see its generated columns as ordinary ones, in that backend's descriptor only. Before PostgreSQL 18 pgoutput omits these columns, so the target computes them for streamed rows, and the cutover compares those tables and fails with a key and both values. Checks, index keys and those streamed rows still need a `search_path`, so the owner's stays, followed by the database's. Rejected: DROP EXPRESSION until the cutover, which no DDL reverts without a rewrite.
- **Cost:** With a source before PostgreSQL 18, the cutover scans each table that has a stored generated column. The copy transfers these columns.
- **Regression:** Yes, of 0ff461a6. The test passes on a build before that commit. 39505730 fails the copy of this schema with an error, under any path of the owner.
- **Tests:** `tests/operations/test_migrate_generated_columns.py` and `tests/operations/regressions/test_migration_prefers_owner_search_path.py`.
