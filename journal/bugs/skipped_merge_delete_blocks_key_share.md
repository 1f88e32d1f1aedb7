# skipped_merge_delete_blocks_key_share

- **Found by:** The project's own list of known issues.
- **Symptom:** A row that failed the condition of a MERGE's DELETE after a wait blocked FOR KEY SHARE.
- **Cause:** The lock of the attempted deletion stayed, although MERGE locks an updated row only for an update before it chooses the action again.
- **Fix:** That lock is released if the row was updated, and a batch of deletions ends at such a row. A MERGE in a WITH query, or beside another change, still keeps the stronger lock.
- **Cost:** Two more round trips for such a row, which also loses its position in the lock queue.
- **Tests:** `tests/transactions/regressions/test_skipped_merge_delete_blocks_key_share.py`.
