# default_update_crashes_node

- **Found by:** A model that tested indexes and DDL.
- **Symptom:** `UPDATE ... SET generated_column = DEFAULT WHERE id = 1` crashed the compute node.
- **Cause:** The list of assigned columns is empty, which is a null pointer, and the analysis of increments dereferenced it.
- **Fix:** It uses `ffi::iter_integers`. The other direct reads of lists in `access` index lists that cannot be empty.
- **Cost:** None.
- **Tests:** `tests/transactions/regressions/test_default_update_crashes_node.py`.
