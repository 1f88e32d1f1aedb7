# A session was not told that it had lost an advisory lock

- **Found by** a model that read the documented limits.
- **Symptom.** After a pause of its node, a session's queries succeeded while another session held its lock.
- **Cause.** Only a commit with writes checked the locks.
- **Fix.** Every transaction that runs a query checks them at its commit, unless it calls an unlock function and writes nothing.
- **Cost.** By count, one more request to the log for each read-only transaction under an advisory lock.
- **Test.** `tests/transactions/regressions/test_lost_advisory_lock_is_silent.py`.
