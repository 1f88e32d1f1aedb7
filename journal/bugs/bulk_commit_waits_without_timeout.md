# bulk_commit_waits_without_timeout

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the documented caveats.
- **Symptom:** While a large CREATE TABLE AS commits, an ALTER TABLE of an unrelated table ignores `lock_timeout = 2s` and `statement_timeout = 5s` and keeps its exclusive lock, so a read by key of that table gets 57014 after 15 s instead of its row.
- **Cause:** `publish_changes` in `crates/postgres/src/ddl/publish/mod.rs` takes the cluster's one catalog head lock. Only afterwards does `build_commit_request` (`crates/transaction/src/transaction/commit.rs`) call `send_files`. Other DDL waits in `store::lock_head` with `WaitPolicy::Block`, inside its commit, where `statement_timeout` is off. This is from reading the code; the failure does not show without the trigger.
- **Proposed fix:** Send files and intents before taking the head lock, so that it is held only for the commit record. Apply `lock_timeout` to the wait for it.
- **Tests:** `tests/ddl/regressions/test_bulk_commit_waits_without_timeout.py`, marked as an expected failure.
