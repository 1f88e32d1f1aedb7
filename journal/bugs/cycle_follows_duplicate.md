# Rows after a duplicate key made a sequence cycle

Found by a model that tested the fixes of the executor.

**Symptom.** After a failed INSERT, a sequence with CYCLE continued at another value than in PostgreSQL.

**Cause.** The values that follow a late duplicate return to the node's range, which cannot span the end of a cycle.

**Fix.** `nextval` of a cyclic sequence first checks the earlier inserts.

**Cost.** By count, one round trip for each row of a load that uses such a sequence.

**Test.** `tests/transactions/regressions/test_cycle_follows_duplicate.py`, which fails without the fix.
