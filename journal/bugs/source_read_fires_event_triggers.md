# source_read_fires_event_triggers

- **Found by:** A model that tested the fixes of migration and the feed.
- **Symptom:** An event trigger of the source that refuses DDL failed the copy. One that writes an audit table failed a cutover that was repeated after the slot's drop. The test of the fix also showed that a read of the audit table returned the rows of its own trigger, which were never committed.
- **Cause:** Since aa3fb4a6, a read creates a function of the table's owner. The trigger's INSERT waited for the cutover's own lock.
- **Fix:** The reading transaction sets `event_triggers`, or else `session_replication_role`. A repeated cutover reads a source with event triggers in its lock's session, under a savepoint, and then reads the sequences again. A table that the trigger writes is read directly, after a rollback to before the DDL; its owner can run code in every role's DDL anyway. **Open:** a role that may set neither still fires the triggers, as does a trigger that is enabled ALWAYS before PostgreSQL 17. One that refuses DDL then fails the copy, of which the report warns. A repeated cutover still waits for itself if its lock has also [needed GRANT](cutover_grant_fires_event_trigger.md). Rejected: a refusal, because an audited source migrates; and a read without the function, which [runs an owner's code as the migration's role](migration_folds_source_index_as_superuser.md).
- **Cost:** That cutover compares one table at a time.
- **Tests:** `tests/operations/regressions/test_source_read_fires_event_triggers.py`.
