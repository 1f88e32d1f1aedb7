# A node's queue of advisory locks is not reordered

Found by a model that tested the fixes of isolation and row locks. Open if the holder is on another node.

**Symptom.** A cycle through a row lock and two queued advisory requests of one node gives 40P01, where PostgreSQL reorders the queue. It also shows on a0916a8.

**Cause, from the code.** Those requests wait in PostgreSQL's lock table, whose deadlock detector does not see the row lock, and the cluster's detector cannot reorder that queue.

**Fix.** A request that only queues behind others is reported as a soft edge, and overtakes them if the cluster's detector selects it.

**Open.** If the holder is on another node, the exclusive request has its local lock while it waits in storage, so the shared one waits for a holder. Releasing the local lock for that wait was considered and not built: later requests could pass a waiter of the same node, or deadlock with it over the two locks. [try_lock_passes_remote_waiter](try_lock_passes_remote_waiter.md) says why the waits do not all move to storage.

**Test.** `tests/transactions/regressions/test_local_lock_queue_causes_deadlock.py`.
