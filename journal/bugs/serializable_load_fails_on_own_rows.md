# A SERIALIZABLE load failed because of its own rows

Found by a model that tested the fixes of the gateway.

**Symptom.** Inserting over 4,096 parents and their children failed with 40001 beside an insert of another key.

**Cause.** The first fix of `serializable_forgets_undone_read` validated every read of an own write, and that many keys become one range.

**Fix.** Those reads are kept apart, and validated only if the transaction then rolls back to a savepoint.

**Cost.** A load that large which also rolls back to a savepoint can still get 40001.

**Test.** `tests/transactions/regressions/test_serializable_load_fails_on_own_rows.py`, which fails on 089b3ad.
