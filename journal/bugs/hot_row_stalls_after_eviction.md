# A hot row's queue stalled after an eviction

Found by a model that tested the core under faults and overload.

**Symptom.** After an eviction, 800 waiters of one row were still queued ten minutes later. a0916a8 did not have this bug.

**Cause.** To tell an update from a delete and a new insert, each waiter follows the row's versions back to its snapshot. Evicted versions take one read each, under the row's lock, so n waiters made n² reads.

**Fix.** A compute node remembers the positions throughout which it has found such a key present. The finder's test compared times; it now counts the requests, with a new metric. A first version counted cold keys, and passed without the fix, because those rows were cached. The 240 waiters took 0.9 s instead of 17 s, in one run each.

**Cost.** None. The first waiter on each node still reads every evicted version since its snapshot.

**Test.** `tests/pageserver/regressions/test_hot_row_stalls_after_eviction.py`, which fails if the intervals are not stored.
