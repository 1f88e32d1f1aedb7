# TRUNCATE committed in a session that read the past

- **Found by** a model that tested operations.
- **Symptom.** Under `waterline.read_lsn`, TRUNCATE or REFRESH of a relation without an index erased its current rows. `setval` and `nextval` changed the current sequence, and a DELETE that matched only current rows succeeded.
- **Cause.** Only the write of a row and the build of an index checked the setting.
- **Fix.** The statements are refused with 25006: when a query that changes a permanent table starts, before TRUNCATE and REFRESH, and in both functions. Temporary tables and sequences stay writable.
- **Cost.** None.
- **Test.** `tests/ddl/regressions/test_truncate_commits_under_read_lsn.py`.
