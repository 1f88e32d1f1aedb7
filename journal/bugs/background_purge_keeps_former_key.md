# The background purge keeps the values of a dropped primary key

Taken from the project's own docs. It is the part of [`former_key_stays_after_purge`](former_key_stays_after_purge.md) that its fix left.

- **Symptom.** After DROP CONSTRAINT and an UPDATE of both columns, the purged files lack the old value of an ordinary column, but have that of the former key.
- **Cause.** A live row keeps its storage key. Index entries and row locks refer to that key, so a compactor cannot change it. Only a rewrite under an exclusive table lock can, as `waterline purge` and `VACUUM FULL` do.
- **Rejected,** without a build. A background `VACUUM FULL` would block the table's readers and writers at a time that no operator chose.
- **Fix.** A statement that drops a primary key rewrites the table when it ends, unless it has also dropped or rewritten it. The object access hook finds the key, so partitions, CASCADE and a dropped INCLUDE column take the same path. This was rejected twice for its cost, but ADD PRIMARY KEY has the same one.
- **Cost.** The statement reads and writes every row and index entry once, under its exclusive lock. It wrote none before.
- **Existing tables** whose key was dropped under formats 1 to 3 need one `waterline purge`, which therefore keeps its scan. Its tests now clear `indisprimary` before the drop to get such a table.
- **Test.** `tests/tiering/regressions/test_background_purge_keeps_former_key.py`
