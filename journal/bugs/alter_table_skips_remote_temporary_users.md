# ALTER TABLE skipped another node's temporary users

- **Found by** a model that tested the catalog.
- **Symptom.** ADD COLUMN with a default, and ATTACH PARTITION, committed where PostgreSQL refuses them.
- **Cause.** Other nodes were asked only about commands that reach children or change a type.
- **Fix.** They are also asked for the children of an attached table, and for the users of a row type whose rows get a value or are rewritten. Both
  reuse existing requests, so no message changes.
- **Cost.** One request for such a statement.
- **Tests.** `tests/ddl/regressions/test_alter_table_skips_remote_temporary_users.py`.
