# cutover_revokes_column_privileges

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** An owner without INSERT or SELECT on its table lost those privileges on its columns at the cutover.
- **Cause:** The REVOKE of the migration's temporary grant also revokes the columns' privileges.
- **Fix:** The restoring statement grants them again, with their grant options.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_cutover_revokes_column_privileges.py`.
