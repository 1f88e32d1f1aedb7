# migration_misses_exchanged_tables

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After the source had exchanged the names of two equal tables or schemas, as a blue/green reload does, the cutover succeeded with each name holding the other table's rows.
- **Cause:** The dump was unchanged, and the check of each table compared its OID and columns, but no longer its name. Changes are applied to the name that the plan has for an OID.
- **Fix:** An OID keeps its name. `check_schema_unchanged` compares both, and each read in a snapshot requires that the locked name resolves to the OID, because an exchange during the copy may be undone before the next comparison.
- **Regression:** By reading, 39505730 compared the name too, but not during the copy.
- **Cost:** One name look-up for each task of the copy.
- **Tests:** `tests/operations/regressions/test_migration_misses_exchanged_tables.py`.
