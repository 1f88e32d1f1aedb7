# lookahead_misses_constraint_effects

- **Found by:** A model that tested statements.
- **Symptom:** An `INSERT ... SELECT` did not see the setting that a CHECK had changed for the previous row.
- **Cause:** The search for volatile calls between rows omitted the target's constraints.
- **Fix:** Inserts and updates search the CHECK constraints too. Only the INSERT has a test.
- **Cost:** A statement that may lock ahead parses its table's CHECK constraints once more. A volatile one prevents batches.
- **Tests:** `tests/transactions/regressions/test_lookahead_misses_constraint_effects.py`.
