# `purge` kept the entries of an index that writers no longer maintain

- **Found in** the project's own docs.
- **Symptom:** after a DROP INDEX CONCURRENTLY that was canceled in its second wait, deleted values outlasted a purge.
- **Cause:** deletions do not reach such an index, so its entries stay live.
- **Fix:** the commit that takes an index from its writers marks the descriptor, and `waterline purge` drops the storage of a marked index. PostgreSQL never reads it again, and REINDEX makes new storage.
- **Rejected:** dropping the storage in that commit, which would fail the open transactions that have written to the index.
- **Limit:** an index that an earlier build left has no mark, and the catalog does not tell it from one whose build has not begun. The periodic purge does not drop the storage.
- **Cost:** a new kind of catalog change in format 3. A transaction that wrote to the index and is still open at the purge fails with 40001.
- **Test:** `tests/tiering/regressions/test_purge_keeps_unmaintained_index.py`.
