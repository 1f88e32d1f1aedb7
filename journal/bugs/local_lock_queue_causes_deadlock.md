# A node's queue of advisory locks is not reordered

Found by a model that tested the fixes of isolation and row locks. Open.

**Symptom.** A cycle through a row lock and two queued advisory requests of one node gives 40P01, where PostgreSQL reorders the queue. It also shows on a0916a8.

**Cause, from the code.** Those requests wait in PostgreSQL's lock table, whose deadlock detector does not see the row lock, and the cluster's detector cannot reorder that queue. No fix was tried.

**Test.** `tests/transactions/regressions/test_local_lock_queue_causes_deadlock.py`.
