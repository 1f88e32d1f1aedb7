# The values of a dropped primary key outlasted a purge

- **Found in** the project's own docs, for a key that was dropped under format 1. That form was not reproduced, for lack of such a build. It also happened in the current format if the column was overwritten instead of dropped.
- **Cause.** Dropping the constraint rewrites nothing, so each row keeps its key, which holds the old values. Only a later DROP COLUMN rewrote the table, and only if a descriptor had recorded the key.
- **Fix.** `waterline purge` scans the keys of each table without a primary key, and has a compute node run `VACUUM FULL` if one is not a row id. If it cannot, it requests the rest of the purge and fails.
- **Rejected.** Rewriting at DROP CONSTRAINT would make an instant statement as long as the table, and would not reach existing tables. The descriptor's flag misses format 1, and a key that one transaction adds and drops.
- **Limit.** The background purge takes no table lock, so it keeps these keys. [A later fix](background_purge_keeps_former_key.md) added the rewrite after all.
- **Cost.** One scan of the keys in each purge of a table without a primary key, and one rewrite under an exclusive lock for each dropped key. Not measured.
- **Test.** `tests/tiering/regressions/test_former_key_stays_after_purge.py`.
