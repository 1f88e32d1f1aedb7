# parent_truncates_information_schema

- **Found by:** A model that tested the late fixes.
- **Symptom:** After `ALTER TABLE information_schema.sql_parts INHERIT parent`, `TRUNCATE parent` left 0 rows on one compute node and 11 on the other. It needs a superuser.
- **Cause:** `check_statement` checks only the tables that TRUNCATE names, and not their children.
- **Proposed fix:** Refuse INHERIT for a built-in table, or make the check in the `OAT_TRUNCATE` hook.
- **Regression:** No. 5aacb8f0 does not cover this case.
- **Tests:** `tests/ddl/regressions/test_parent_truncates_information_schema.py`.
