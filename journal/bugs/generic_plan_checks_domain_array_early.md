# generic_plan_checks_domain_array_early

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** From its fourth execution, an unprepared statement that assigned an `int[]` to an array of a domain failed with XX000 if the CHECK read a table, and an UPDATE of no row failed with 23514.
- **Cause:** `is_foldable` ignored the domain in the element expression of an array coercion, so the cache evaluated the CHECK before execution, without a snapshot.
- **Fix:** Such a coercion is not foldable, as in PostgreSQL.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_generic_plan_checks_domain_array_early.py`.
