# LOCK TABLE succeeded outside a transaction block

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** It reported success instead of 25P01, and held no lock. The fix of `bugs/cascade_cross_node_deadlock.md` caused this.
- **Cause.** PostgreSQL's check accepts the statement's own subtransaction as a block.
- **Fix.** The check runs before the subtransaction begins.
- **Cost.** None.
- **Test.** `tests/transactions/regressions/test_lock_outside_transaction_succeeds.py`.
