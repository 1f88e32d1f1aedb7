# A lock holder deadlocked with the DDL that waited for it

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** A transaction that had used a table and then ran DDL on it got 40P01 if other DDL was waiting, even on one node.
- **Cause.** The waiting statement held the relation's queue key in storage, which the lock holder then requested. PostgreSQL puts
  the holder ahead of the waiter.
- **Fix.** A transaction that holds a relation lock requests the key in attempts of growing length. It continues without the key
  once DDL on its node waits for it. Skipping the queue for every lock holder would let two such transactions deadlock across
  nodes. If the waiter is on another node, it already holds the lock there, and the two still deadlock.
- **Cost.** Such a transaction loses its position in the queue after each attempt, and a deadlock through the queue is detected
  later. Not measured.
- **Test.** `tests/ddl/regressions/test_queued_ddl_deadlocks_with_lock_holder.py`.
