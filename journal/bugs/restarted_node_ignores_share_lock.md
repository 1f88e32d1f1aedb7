# A restarted node wrote past a SHARE lock

- **Found by** a model that investigated suspected bugs.
- **Symptom.** An INSERT into a table without a key did not wait, and the holder's commit failed.
- **Cause.** Only row locks met a missed lock below ACCESS EXCLUSIVE.
- **Fix.** See [every lock mode](../decisions/skipped-nodes.md#every-lock-mode). It was first made in 6f70970, whose speed changes were left
  out.
- **Cost.** By count, two more lock requests and a read of the registry for a SHARE lock.
- **Test.** `tests/ddl/regressions/test_restarted_node_ignores_share_lock.py`.
