# parent_truncates_information_schema

- **Found by:** A model that tested the late fixes.
- **Symptom:** After `ALTER TABLE information_schema.sql_parts INHERIT parent`, `TRUNCATE parent` left 0 rows on one compute node and 11 on the other. It needs a superuser.
- **Cause:** `check_statement` checks only the tables that TRUNCATE names, and not their children.
- **Fix:** The `OAT_TRUNCATE` hook checks every truncated table. UPDATE and DELETE of the parent had the same effect, since a child has no entry in the list of permissions, so that check reads the range table's lock modes. No hook sees a row that is routed to a partition, so attaching a built-in table fails with 0A000 at the commit.
- **Cost:** One pass over each statement's range table.
- **Regression:** No. 5aacb8f0 does not cover this case.
- **Tests:** `tests/ddl/regressions/test_parent_truncates_information_schema.py`.
