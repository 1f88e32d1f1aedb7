# A table lock ended before its holder's commit was decided

- **Found by** a model that tested client histories.
- **Symptom.** The holder's node was killed during its commit, and a payment was refunded twice under LOCK TABLE. The same
  happened when the holder's session was terminated during a slow commit.
- **Cause.** The other nodes released the lock when their session with the holder closed, and the holder's own node released it
  after 08007.
- **Fix.** Every lock of DDL is [also held in storage](../decisions/skipped-nodes.md#every-lock-mode), where only the log's outcome releases
  it. A node that loses the holder's session, or whose own commit has an unknown outcome, makes waiters take their locks there.
  For the opposite pair, a new strong lock waits for all commits that each gateway has submitted, and a starting node fences the
  sessions of its earlier processes.
- **Cost.** Such a waiter fails with 40001. By count, each commit takes the gateway's slot mutex once more, and a strong lock
  waits for at most one more commit.
- **Test.** `tests/ddl/regressions/test_table_lock_released_before_commit.py`. The forms in which the holder has only ROW EXCLUSIVE
  passed before too.
