# share_locks_merge_into_table_lock

- **Found by:** A model that tested the page servers.
- **Symptom:** After LOCK TABLE and a large FOR SHARE, other sessions locked and updated those rows.
- **Cause:** Escalation merged the row locks into the table lock, which has the same mode and exempts every running compute node.
- **Fix:** Rows are merged only into a range lock that escalation created.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_share_locks_merge_into_table_lock.py`, `escalated_rows_do_not_join_a_table_lock`.
