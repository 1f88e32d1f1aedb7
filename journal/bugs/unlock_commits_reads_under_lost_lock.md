# An unlock hid the loss of an advisory lock from a reader

- **Found by** a model that tested the documented caveats.
- **Symptom.** After a pause of its node, a transaction read a total of 200 instead of 100 under an advisory lock, unlocked it and committed.
- **Cause.** Any call of an unlock function turned off the check for a transaction without writes.
- **Fix.** Only a transaction that does nothing but unlock is exempt. Any other checks its locks before each release, and fails at its commit. A lone unlock of a lost lock still returns true without a warning.
- **Cost.** One request to the log for each unlock that follows a read.
- **Test.** `tests/transactions/regressions/test_unlock_commits_reads_under_lost_lock.py`.
