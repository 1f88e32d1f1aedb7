# The commit of DDL outlasted an outage of the log

- **Found by** a model that tested client histories. a0916a8 does not have it.
- **Symptom.** Without a log majority, the COMMIT of DDL waited for the whole outage if another session had submitted a commit.
- **Cause.** DDL waits until its node's submitted commits are decided, and only the log decides one whose outcome is unknown.
- **Fix.** The gateway asks the log for a position during that wait, and fails the wait with that request's 58000. A fixed timeout was
  rejected, because it would fail DDL behind a large commit. Another node that reports this error is skipped.
- **Cost.** By count, one request to the log for each 0.2 s of such a wait.
- **Test.** `tests/ddl/regressions/test_ddl_commit_outlasts_log_timeout.py`.
