# stable_trigger_reads_after_wait

- **Found by:** A model that tested the caveats in the project's own docs.
- **Symptom:** After its UPDATE had waited for the row, a STABLE BEFORE trigger stored the price 20 that the holder had committed. PostgreSQL stores 10.
- **Cause:** The snapshot got its position before a wait only if the plan listed a function, and a plan omits triggers.
- **Fix:** [Wait epochs](../decisions/wait-epochs.md), which has the cost.
- **Test:** `tests/transactions/regressions/test_stable_trigger_reads_after_wait.py`.
