# A concurrent index build ignores lock_timeout while it waits for a row

- **Found by** a model that tested the fixes of hot rows.
- **Symptom.** The build waits for a writer that began during the backfill, where PostgreSQL reports 55P03. A cancel request ends the wait.
- **Cause.** `commit_entries` in `index/backfill.rs` waited without a timeout, and `index_rows` retried a lock that was not available.
- **Fix.** The wait for a row uses `lock_timeout`, and `index_rows` reports 55P03 once one row's attempts have taken that long. This also bounds the
  20 ms retries for a unique key. It costs no request.
- **Test.** `tests/indexes/regressions/test_concurrent_build_ignores_lock_timeout.py`.
