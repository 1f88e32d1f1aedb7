# prepared_statement_gets_old_plan

- **Found by:** A model that investigated suspected bugs.
- **Symptom:** A statement prepared after DDL ran with the plan of an equal statement from before it.
- **Cause:** Plans were shared by text and types alone.
- **Fix:** See `bugs/new_session_uses_plans_from_before_ddl.md`. A session that returns from another backend also counts as a new one, since it may have prepared the statement again there.
- **Cost:** The same.
- **Tests:** `tests/sessions/regressions/test_prepared_statement_gets_old_plan.py`.
