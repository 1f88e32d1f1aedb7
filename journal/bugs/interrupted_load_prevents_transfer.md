# interrupted_load_prevents_transfer

- **Status:** Fixed.
- **Found by:** A model that reviewed the mechanism.
- **Mechanism:** [The load of resident tables](../decisions/loading-resident-tables.md).
- **Symptom:** A server whose load had failed once did not get the table from a replica for as long as the store failed.
- **Cause:** A transfer was tried only if no interrupted load existed, even one without a row.
- **Fix:** A load without a row is not kept, and a transfer is tried after each attempt that wrote no row.
- **Tests:** `test_failing_load_is_replaced_by_a_transfer` in `test_resident_load.py`.
