# virtual_column_resolves_to_outer_column

- **Found by:** A model that tested clients.
- **Symptom:** The query server bound the name of a virtual generated column to an outer query's column, and omitted it from NATURAL JOIN and alias lists.
- **Cause:** A descriptor has such a column as a dropped one, so it was not in the namespace.
- **Fix:** For a table with such an entry, the binder reads `attgenerated` and the current name from the stored `pg_attribute`. The column is a NULL of a type that cannot be named or compared, and the result omits it. 3df16323 took every dropped column with its own name for a virtual one, and was reverted: a descriptor also keeps the name of a column that was really dropped, and misses a later rename.
- **Cost:** After a schema change, the first statement on a table with a dropped column scans two catalogs, as does each read of the past. **Open:** the value is not computed, so a statement that uses it is refused. That needs an evaluator of PostgreSQL's node trees. DISTINCT and set operations ignore the column where the other compared columns determine it. Omitting it always would be wrong: it can distinguish 1.0 from 1.00, a row of NULLs from an outer join's padding, and the rows of two tables.
- **Tests:** `tests/analytics/regressions/test_virtual_column_resolves_to_outer_column.py`.
