# The background purge keeps the values of a dropped primary key (open)

Taken from the project's own docs. It is the part of [`former_key_stays_after_purge`](bug-former_key_stays_after_purge.md) that its fix left.

- **Symptom.** After DROP CONSTRAINT and an UPDATE of both columns, the purged files lack the old value of an ordinary column, but have that of the former key.
- **Cause.** A live row keeps its storage key. Index entries and row locks refer to that key, so a compactor cannot change it. Only a rewrite under an exclusive table lock can, as `waterline purge` and `VACUUM FULL` do.
- **Rejected,** without a build. A background `VACUUM FULL` would block the table's readers and writers at a time that no operator chose. A rewrite in DROP CONSTRAINT would make that statement as long as the table, and miss existing tables.
- **Test.** `tests/regressions/test_background_purge_keeps_former_key.py`
