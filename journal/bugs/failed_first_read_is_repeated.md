# failed_first_read_is_repeated

- **Found by:** A model that tested the core.
- **Symptom:** In an outage of the object store, `SELECT status FROM orders WHERE id = 1` of an evicted row gets 58030 after 24 s instead of within 10 s, if new orders are inserted meanwhile.
- **Cause:** `read_at_new_position` (`crates/client/src/channel/first_read.rs`) passes the error of the first read to `is_current`. That rejects it if the table's group was written, so the read runs again. By then the position is older than `POSITION_REUSE_NS`, so the backend takes another. `FirstReply::answers` (`crates/transaction/src/transaction/first_read.rs`) then discards the second error, and the read runs a third time.
- **Fix:** Both places accept `ObjectStore` and `Unavailable` as the answer at a later position.
- **Cost:** None.
- **Tests:** `tests/transactions/regressions/test_failed_first_read_is_repeated.py`.
