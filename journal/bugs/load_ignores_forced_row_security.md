# load_ignores_forced_row_security

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** A default of a loaded table read rows that FORCE ROW LEVEL SECURITY hides from the owner, and a load stored rows that violate a policy.
- **Cause:** `waterline.restricted_role` always set `SECURITY_NOFORCE_RLS`, which only `migrate` needs.
- **Fix:** The exemption has its own setting, which `load` does not set. In `migrate` it still covers the queries of a check's or generated column's function, whose tables may be incompletely copied anyway.
- **Cost:** As with COPY, an owner that is subject to row security cannot load its table.
- **Tests:** `tests/operations/regressions/test_load_ignores_forced_row_security.py`.
- **Still open:** [migration_ignores_forced_row_security](migration_ignores_forced_row_security.md).
