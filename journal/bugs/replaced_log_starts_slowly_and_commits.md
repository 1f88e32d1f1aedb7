# A replaced log that started slowly acknowledged commits

Found by a model that tested the fixes of storage.

**Symptom.** If the log nodes of a replaced cluster started 7 s apart, the leader committed before it had looked for the restore.

**Cause.** The 5 s of that check ran from the start of the process, but it cannot begin without a leader.

**Fix.** They run from the time at which the process first knows a leader.

**Cost.** In an outage of the store, commits wait for up to 5 s after the first election.

**Test.** `tests/operations/regressions/test_replaced_log_starts_slowly_and_commits.py`, which fails without the fix.

This fix and its unit test were removed when a restore began to [retire the old log](replaced_cluster_acknowledges_commits.md). The cluster test now takes away the log nodes' directories first, since the restore is refused otherwise.
