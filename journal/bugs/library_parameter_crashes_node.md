# library_parameter_crashes_node

- **Found by:** A model that tested the gateway.
- **Symptom:** `SET plpgsql.variable_conflict` by an ordinary role crashed PostgreSQL at the next change of backend.
- **Cause:** Where the library was loaded, PostgreSQL read the role's privileges outside a transaction.
- **Fix:** An unchecked value of a defined parameter is assigned in a transaction.
- **Cost:** One local transaction in that case.
- **Tests:** `tests/sessions/regressions/test_library_parameter_crashes_node.py`.
