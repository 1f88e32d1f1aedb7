# purge_keeps_old_values

- **Found by:** A model that tested privileges.
- **Symptom:** After a canceled DROP INDEX CONCURRENTLY, deleted values outlasted the purge delay in the index.
- **Cause:** Only `waterline purge` dropped the storage of an unmaintained index.
- **Fix:** That of [`restored_build_escapes_purge`](restored_build_escapes_purge.md). The background drop waits for half of the retention period, counted from when the active metadata service first saw the index.
- **Cost:** A transaction that wrote to the index and is still open then, by default after an hour, fails with 40001.
- **Tests:** `test_purge_keeps_old_values.py`. An index that formats 1 and 2 described as a hidden table takes the same path, and has no test.
