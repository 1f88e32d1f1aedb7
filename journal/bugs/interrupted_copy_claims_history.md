# An interrupted and repeated copy claimed positions that it did not have

- **Found by** a model that tested recovery.
- **Symptom:** a restore from such a backup at an earlier LSN succeeded, and the cluster was empty.
- **Cause:** the repeated run took the copy's fold for a finished restore, and that manifest claims all earlier positions. The commands did not check the retention floor.
- **Fix:** a repeated run writes the missing manifest and collects the fold's. `restore`, `files` and `verify` check a position against the newest manifest's floor and pins, as the log does.
- **Cost:** none.
- **Tests:** `tests/operations/regressions/test_interrupted_copy_claims_history.py`.
