# unrelated_trigger_ends_refused_session

- **Found by:** A model that tested the fixes of pooled sessions.
- **Symptom:** If any table had a trigger with dynamic SQL, a session whose `SELECT 1` was refused got FATAL 40001 at its next statement.
- **Cause:** A trigger, default, constraint, rule or policy that might change a setting made every statement count.
- **Fix:** Such an object counts for the statements that name its table and have a keyword that writes; a policy also for reads. That extends to views, functions, parent tables and the tables whose foreign key actions reach it. An event trigger counts for DDL. In a text with dollar quotes, a `--` comment no longer makes the SET of an UPDATE count.
- **Open:** An operator, cast or domain that leads to a change still makes every statement count.
- **Cost:** A refused write to a table whose trigger has dynamic SQL had to be repeated, until [`dynamic_trigger_ends_refused_session`](dynamic_trigger_ends_refused_session.md).
- **Tests:** `tests/sessions/regressions/test_unrelated_trigger_ends_refused_session.py`.
