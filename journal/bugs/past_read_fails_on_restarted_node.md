# A read of the past failed with 25006 on a restarted node

- **Found by** a model that tested client histories.
- **Symptom.** A SELECT at `waterline.read_lsn` failed at once while another node held a table lock.
- **Cause.** It waited for the missed lock through the function for a user's row locks, which refuses a past position.
- **Fix.** `missed.rs` requests the lock from storage itself.
- **Cost.** None.
- **Test.** `tests/transactions/regressions/test_past_read_fails_on_restarted_node.py`.
