# A read of the past included the transaction's own writes

Found by a model that tested the clients and connectors.

**Symptom.** After an uncommitted UPDATE, a query under `waterline.read_lsn` returned one row under its old and its new key.

**Cause.** The snapshot kept its command number, so the write set was merged into the old rows.

**Fix.** A snapshot of the past sees no own write.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_past_read_includes_own_writes.py`, which fails on a0916a8.
