# virtual_column_resolves_to_outer_column

- **Found by:** A model that tested clients.
- **Symptom:** The query server binds the name of a virtual generated column to an outer query's column, and omits it from NATURAL JOIN and alias lists.
- **Cause:** A descriptor has such a column as a dropped one, so it is not in the namespace.
- **Fix:** Open. 3df16323 took a dropped column that has its own name for a virtual one, and was reverted: the catalog also keeps the name of a column that was really dropped. Such columns then took part in NATURAL JOIN and alias lists, and a new column of that name was ambiguous. The full test run showed it. The binder must read `attgenerated` and `attisdropped` from `pg_attribute`.
- **Cost:** None yet.
- **Tests:** `tests/analytics/regressions/test_virtual_column_resolves_to_outer_column.py`.
