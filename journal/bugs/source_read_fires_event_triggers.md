# source_read_fires_event_triggers

- **Found by:** A model that tested the fixes of migration and the feed.
- **Symptom:** An event trigger of the source that refuses DDL failed the copy. One that writes an audit table failed a cutover that was repeated after the slot's drop. The test of the fix also showed that a read of the audit table returned the rows of its own trigger, which were never committed.
- **Cause:** Since aa3fb4a6, a read creates a function of the table's owner. The trigger's INSERT waited for the cutover's own lock.
- **Fix:** The reading transaction sets `event_triggers`, or else `session_replication_role`. If a trigger would still fire, the table is read by `COPY table TO`, which is not planned and needs no DDL. The client divides that output into tasks and computes its checksum. So a repeated cutover no longer waits for itself after its lock has [needed GRANT](cutover_grant_fires_event_trigger.md). An earlier fix read a table that the trigger writes directly, which [trusted its owner](event_trigger_lock_trusts_table_owner.md). Rejected: that COPY for every table, because it has one connection and blocks a TRUNCATE, and the queries behind it, for the whole copy.
- **Open:** COPY of a table cannot return a stored generated column, and every query [runs an owner's code as the migration's role](migration_folds_source_index_as_superuser.md). Such a table is still read through the function, in a repeated cutover in the lock's session. A trigger that refuses DDL or writes that table fails the copy, of which the report warns.
  Two fixes were considered and not built. Computing the column in the target would replace the error by [unchecked values](migration_recomputes_referenced_generated_column.md). A direct query is safe while the table's indexes and statistics call no function of a user, but only a SHARE UPDATE EXCLUSIVE lock keeps that true. It would block VACUUM of the source for the whole read, and needs a second session, because the reader's snapshot shows old catalogs.
- **Cost:** Under such triggers one connection reads each table, and a comparison transfers all its rows.
- **Tests:** `tests/operations/regressions/test_source_read_fires_event_triggers.py`.
