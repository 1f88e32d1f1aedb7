# A concurrent index build ignores lock_timeout while it waits for a row

Open. No fix has been tried.

- **Found by** a model that tested the fixes of hot rows.
- **Symptom.** The build waits for a writer that began during the backfill, where PostgreSQL reports 55P03. A cancel request ends the wait.
- **Cause.** `commit_entries` in `index/backfill.rs` waits without a timeout, and `index_rows` retries a lock that is not available.
- **Test.** `tests/regressions/test_concurrent_build_ignores_lock_timeout.py`.
