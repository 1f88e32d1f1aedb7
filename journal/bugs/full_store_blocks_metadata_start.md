# A metadata service could not start on a full built-in store

Found by a model that tested the fixes of the built-in store.

**Symptom.** After a restart on a full disk it never became active, so no garbage was collected and tiering stayed stopped.

**Cause.** Its test of the conditional put writes an object that could not use the reserve for manifests.

**Fix.** That object may use the reserve.

**Cost.** None.

**Test.** `tests/tiering/regressions/test_full_store_blocks_metadata_start.py`, which fails on bcd10e3.
