# An event trigger read an index before its rebuild

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** A `ddl_command_end` trigger of DROP ATTRIBUTE missed rows. The build before the rebuilds refused that statement.
- **Cause.** PostgreSQL fires the trigger before the extension rebuilds the indexes on the type.
- **Fix.** Until then the planner omits them. If such triggers exist, the backend also discards its cached plans.
  `sql_drop` and `ddl_command_end` now fire after the rebuild: see `event_trigger_upsert_never_ends`.
- **Cost.** With such triggers, the session plans again after each change of a column. Not measured.
- **Test.** `tests/indexes/regressions/test_event_trigger_reads_outdated_index.py`.
