# ROLLBACK TO kept the lock on another node's temporary table

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Symptom.** After a rolled-back DROP OWNED, REASSIGN OWNED or DROP ... CASCADE, the table's session waited until the transaction ended. The fixes
  that made DDL respect other nodes' temporary objects caused it.
- **Cause.** The other node takes these locks by itself, so no `Unlock` request named them.
- **Fix.** That node records the first request that took each lock, also for the temporary children of an altered table. `Unlock` carries the number
  of requests that remain, and releases the locks of the later ones.
- **Cost.** By count, at most one more request to each node when DDL is rolled back to a savepoint. `Unlock` has one more field. Nothing stored changes.
- **Test.** `tests/ddl/regressions/test_rolled_back_drop_keeps_temporary_lock.py`.
