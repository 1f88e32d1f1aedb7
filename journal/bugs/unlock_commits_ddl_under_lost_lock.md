# DDL committed under a lost advisory lock after an unlock

Found by a model that tested the fixes of the executor.

**Symptom.** CREATE TABLE committed although a failover had taken its session's lock, if the unlock preceded COMMIT.

**Cause.** The unlock checked the locks only after a write to storage, which DDL makes at its commit.

**Fix.** A change of the local catalog counts as a write.

**Cost.** By count, one more request to the log for each unlock after DDL.

**Test.** `tests/ddl/regressions/test_unlock_commits_ddl_under_lost_lock.py`, which fails on a0916a8.
