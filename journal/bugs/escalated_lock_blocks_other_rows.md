# escalated_lock_blocks_other_rows

- **Found by:** A model that tested the documented caveats.
- **Symptom:** After ROLLBACK TO SAVEPOINT has undone an UPDATE of 400,000 rows, most of them stay locked until the transaction ends: another session's UPDATE gets 55P03 after 10 s instead of `UPDATE 1`. The transaction must have locked other rows of the table before the savepoint.
- **Cause:** `RangeLock::add_row` in `crates/pageserver/src/locks/range_lock.rs` merges the rows of both sides of the savepoint into one escalated lock. It remembers request numbers only for two generations of `RECENT_ROW_COUNT` rows, so `release_recent_rows` frees only those.
- **Fix:** Each key hash has the number of its first request, and a release that reaches the lock's last request removes the later keys. A lock beyond the memory limit gives only its later half to a lock of the whole range. One range lock for each savepoint was rejected: a loop with an exception block would create one for each row.
- **Cost:** A key takes 12 bytes instead of 8, so locks are exact up to 4.1 million keys on a server instead of 6.1 million. A savepoint within the dropped half still keeps the range locked.
- **Tests:** `tests/transactions/regressions/test_escalated_lock_blocks_other_rows.py`, and `rollback_to_a_savepoint_releases_all_later_escalated_rows` in `crates/pageserver/tests/locks.rs`.
