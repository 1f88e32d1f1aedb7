# bulk_commit_waits_without_timeout

- **Found by:** A model that tested the documented caveats.
- **Symptom:** While a large CREATE TABLE AS commits, an ALTER TABLE of an unrelated table ignores `lock_timeout = 2s` and `statement_timeout = 5s` and keeps its exclusive lock, so a read by key of that table gets 57014 after 15 s instead of its row.
- **Cause:** `publish_changes` in `crates/postgres/src/ddl/publish/mod.rs` takes the cluster's one catalog head lock. Only afterwards does `build_commit_request` (`crates/transaction/src/transaction/commit.rs`) call `send_files`. Other DDL waits in `store::lock_head` with `WaitPolicy::Block`, inside its commit, where `statement_timeout` is off.
- **Fix:** `publish_changes` sends the files before it locks the head, and the commit checks that the columns of their tables are still the same. The wait for the head obeys `lock_timeout` and `statement_timeout`, after at least 2 s. A first version did not roll back a failed transfer of a transaction without locks, which `test_bulk_writes_are_refused_before_short_ones` showed.
- **Cost:** Intents are still sent under the lock, because their format requires the catalog's rows first. So DDL without a timeout waits for a transaction with DDL and up to `bulk_load_threshold` of rows.
- **Tests:** `tests/ddl/regressions/test_bulk_commit_waits_without_timeout.py`.
