# COPY with an identity column refused tableoid in its condition

Found by a model that tested the fixes of the gateway.

**Symptom.** `COPY ... WHERE tableoid = ...` failed with 42P10.

**Cause.** The COPY for identity columns refused every system column.

**Fix.** It accepts `tableoid`, the only one that a row has before it is stored.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_identity_copy_refuses_tableoid.py`, which fails on a0916a8.
