# ALTER DATABASE SET deadlocked with GRANT

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** Two transactions that commit in PostgreSQL got 40P01. Queueing the statement with DROP DATABASE caused it.
- **Cause.** Every statement locked the database's name exclusively.
- **Fix.** A change of settings takes a mode that conflicts only with DROP and RENAME.
- **Cost.** None.
- **Test.** `tests/ddl/regressions/test_database_setting_deadlocks_with_grant.py`.
