# write_skew_after_savepoint_and_rewrite

- **Found by:** A model that tested the core under faults and overload.
- **Symptom:** A SERIALIZABLE transaction read in a subtransaction that aborted, the table was reindexed or rewritten, and write skew committed.
- **Cause:** The rollback released the table lock. The read set named storage that never changes again, and only a read after the replacement was noticed.
- **Fix:** Once the commit locks are held, the commit checks that writers still maintain each table and index of the read set. This replaces the flag of [write_skew_after_rewrite](write_skew_after_rewrite.md).
- **Not covered:** The log does not repeat that check. If the DDL and a writer both commit between it and this commit, there is no write skew, but a third reader could see their order reversed. That is from the code, and was not reproduced.
- **Cost:** One request for a position in parallel, and one for the control state if any schema has changed since the snapshot. Counted from the code.
- **Test:** `tests/transactions/regressions/test_write_skew_after_savepoint_and_rewrite.py`.
