# An upsert on a secondary index deadlocked with an INSERT

Found by a model that tested the fixes of the executor. Single statements on one row failed with 40P01.

**Cause.** The search for a conflict leaves the absent arbiter key locked. The insert then waited for the primary key, whereas other
inserts lock their keys in index order.

**Fix.** Before it inserts, an upsert locks its keys in the indexes that precede an arbiter, without waiting. If one is not free, it
releases the row's locks, waits, and makes the executor search again, as after a failed speculative insertion on a heap.

**Cost.** One more round trip for each such index and each inserted row, counted from the code. An upsert on the primary key has none.

**Two more cases.** The first fix did not lock ahead in an index with reverse entries, and that deadlocked too. Its key is now computed
twice, as PostgreSQL computes an arbiter's. It also left a duplicate to the later check, which could wait with the arbiter key held. That
was not reproduced; the duplicate is now reported at once.

**Test.** `tests/transactions/regressions/test_upsert_holds_arbiter_key_while_waiting.py` fails without the fix. It also has each outcome of the wait.
