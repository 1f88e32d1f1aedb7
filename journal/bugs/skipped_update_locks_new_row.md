# An UPDATE kept a lock on a row that it never saw

Found by a model that tested transactions. Its row was deleted and the key inserted again while it waited. SKIP LOCKED then
omitted the new row.

**Cause.** Locks are on keys, and only an absent key was released.

**Fix.** `lock_version` releases the key if another row has it. A DELETE with a BEFORE trigger first locks its row FOR UPDATE, so
a row that the trigger keeps blocks no insert.

**Cost.** One more request in the first case, or four if insert checks shared the lock request. One more for each row in the
second. Counted from the code.

**Test.** `tests/transactions/regressions/test_skipped_update_locks_new_row.py` fails on a0916a8 and passes now. `tests/transactions/test_row_identity.py`
has the trigger.
