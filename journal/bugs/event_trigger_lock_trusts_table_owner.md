# event_trigger_lock_trusts_table_owner

- **Found by:** A model that tested the late fixes.
- **Symptom:** An event trigger of a superuser updated a table of versions, which the table of a tenant referenced ON UPDATE CASCADE. `migrate start` then called the function in the statistics of that tenant as the role of the migration, which has REPLICATION and is a member of every owner. A LOCK in the trigger has the same effect. It needs a role that may not disable event triggers.
- **Cause:** `format_read_script` trusts the owner of every table on which the trigger has left a write lock, because that owner could run code in the DDL of every role anyway. That holds if the trigger writes the table directly, but the action of a foreign key runs as the owner of the referencing table, and LOCK runs no code. In the test no row of the table is even changed.
- **Fix:** No lock makes an owner trusted any more. If the DDL of a read would fire a trigger, the table is [read without DDL](source_read_fires_event_triggers.md).
- **Cost:** That read cannot return a stored generated column. If the trigger locks such a table for writing, the copy fails, which stays a known issue.
- **Regression:** Yes, of 656824b1, which reopens a part of [migration_folds_source_index_as_superuser](migration_folds_source_index_as_superuser.md). The test passes on a build just before that commit, and fails on 39505730.
- **Tests:** `tests/operations/regressions/test_event_trigger_lock_trusts_table_owner.py`.
