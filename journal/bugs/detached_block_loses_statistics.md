# detached_block_loses_statistics

- **Found by:** Taken from the project's known issues.
- **Symptom:** The `pg_stat_xact_*` views omitted the earlier statements of a block, and `n_live_tup` counted the rows of one that was rolled back.
- **Cause:** Each batch of a detached block commits in PostgreSQL, which then added its counts to the totals.
- **Fix:** The counts leave the backend with the block, by savepoint. A backend that resumes the block adds them again. If the gateway ends the block, it keeps them with the outcome, and the wait reporter takes them each second. A session with `track_functions` does not detach.
- **Cost:** A detachment and a resumption each visit the block's tables and indexes (not measured). The totals follow a commit by up to 1 s, as in PostgreSQL.
- **Tests:** `tests/sessions/regressions/test_detached_block_loses_statistics.py`.
