# ddl_starves_index_build_cleanup

- **Found by:** A model that tested the fixes of the rolling upgrade.
- **Symptom:** At cluster version 4, with four sessions of DDL and log syncs of 40 ms, 5 of 11 failed index builds kept their job. The next REINDEX CONCURRENTLY resumed it, and reported a duplicate that no longer existed.
- **Cause:** Since the fix of [superseded_build_cleanup_races](superseded_build_cleanup_races.md) for that version, any concurrent commit of DDL fails an attempt of the cleanup, and it made only 8.
- **Fix:** It makes up to 256, for up to 60 s. After those the job stays open, as after a crash.
- **Cost:** Beside continuous DDL at version 4, the failed statement returns later.
- **Tests:** `tests/indexes/regressions/test_ddl_starves_index_build_cleanup.py`.
