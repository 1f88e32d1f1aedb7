# virtual_column_resolves_to_outer_column

- **Found by:** A model that tested clients.
- **Symptom:** The query server bound the name of a virtual generated column to an outer query's column, and omitted it from NATURAL JOIN and alias lists.
- **Cause:** A descriptor has such a column as a dropped one, so it was not in the namespace.
- **Fix:** It is a NULL of a type that cannot be named or compared, and the result omits it. Refusing every `*` over it would have refused subqueries that work. Its value is still not computed, as the types reference says.
- **Cost:** A statement that uses the column is refused.
- **Tests:** `tests/analytics/regressions/test_virtual_column_resolves_to_outer_column.py`.
