# A purge stopped at its timeout

- **Found by** a model that tested operations.
- **Symptom:** after `--timeout` the bucket was purged, but the page servers never were.
- **Cause:** the command's own process drove the purge, and the metadata service kept requests only in memory.
- **Fix:** the command logs `RequestPurge`. The metadata service logs `FinishPurge` once no file is left, and page servers follow the position of that record in the manifest. They wait for layers that are being recovered or copied, which a purge used to miss.
- **Cost:** two log records and two fields of the control state, in format 3. The request `PurgeTables` is gone.
- **Tests:** `tests/tiering/regressions/test_purge_after_timeout.py`.
