# escalated_lock_blocks_other_rows

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the documented caveats.
- **Symptom:** After ROLLBACK TO SAVEPOINT has undone an UPDATE of 400,000 rows, most of them stay locked until the transaction ends: another session's UPDATE gets 55P03 after 10 s instead of `UPDATE 1`. The transaction must have locked other rows of the table before the savepoint.
- **Cause:** `RangeLock::add_row` in `crates/pageserver/src/locks/range_lock.rs` merges the rows of both sides of the savepoint into one escalated lock. It remembers request numbers only for two generations of `RECENT_ROW_COUNT` rows, so `release_recent_rows` frees only those. This is from reading the code; without an earlier lock the rows are released, and the last row always is.
- **Proposed fix:** An escalated lock must not span a savepoint. Send the savepoint's request number with lock requests, and begin a new range lock there.
- **Tests:** `tests/transactions/regressions/test_escalated_lock_blocks_other_rows.py`, marked as an expected failure.
