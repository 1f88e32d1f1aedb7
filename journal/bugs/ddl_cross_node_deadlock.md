# DDL on one relation deadlocked across nodes

- **Found by** a model that tested DDL.
- **Symptom.** Concurrent REFRESH, CREATE TABLE ... PARTITION OF or REFERENCES failed with 40P01.
- **Cause.** Each statement locked the relation locally before it asked the other node, and only six kinds of statement queued in
  storage first.
- **Fix.** `queues.rs` lists the relations that each kind of statement names, and their partitions if it locks those too. A role
  without privileges on a relation no longer queues for it. VACUUM FULL and relations that a statement reaches only by a cascade
  still do not queue.
- **Regressions.** See `bugs/queued_ddl_deadlocks_with_lock_holder.md` and `bugs/skipped_ddl_holds_queue_lock.md`.
- **Cost.** By count, one more lock request for each such relation.
- **Test.** `tests/ddl/regressions/test_ddl_cross_node_deadlock.py`.
