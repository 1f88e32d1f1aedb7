# An upsert in an event trigger never ended

- **Found by** a model that tested the SQL fixes.
- **Symptom.** ADD or DROP ATTRIBUTE ran until it was canceled if its `ddl_command_end` trigger upserted a key of an index on that type.
- **Cause.** PostgreSQL fired the trigger before the extension had rebuilt the index. Only the planner avoided such an index.
- **Fix.** If event triggers exist, ALTER TABLE, ALTER TYPE, DROP and DROP OWNED run as subcommands, and the extension fires the triggers
  after its rewrites and rebuilds (`event_triggers.rs`). So an ALTER TABLE whose foreign keys are added afterwards now fires them once.
- **Rejected.** A hook on the trigger function's call runs under its SECURITY DEFINER and SET clauses.
- **Open part.** A `table_rewrite` trigger, a default or a USING clause runs while the table is half altered, before that rebuild.
  See [upsert_during_row_type_rewrite](upsert_during_row_type_rewrite.md).
- **Cost.** Utility hooks that were loaded before the extension's see those statements as subcommands.
- **Test.** `tests/ddl/regressions/test_event_trigger_upsert_never_ends.py`.
