# PyIceberg's NOT IN returned rows with NULL

Found by a model that tested the fixes of the catalog.

- **Symptom.** `status NOT IN ('refunded', 'void')` returned the rows with a NULL status. A comparison of every operator and its negation with PostgreSQL also showed that `>` and `>=` missed NaN, and that their negations returned it. NOT LIKE and IS NOT NAN were right.
- **Cause.** Arrow's `isin` is false for NULL, not NULL. Its comparisons with NaN are false, while PostgreSQL sorts NaN last.
- **Fix.** The printed settings add a comparison with one member to each IN and NOT IN, which is redundant except for NULL, and `OR IS NAN` to `>` and `>=` on floats. They do so only for a table with the property `waterline.lsn`, so other catalogs keep PyIceberg's semantics.
- **Cost.** One more comparison for each such predicate (not measured). Users must run `waterline connect` again.
- **Remained.** PyIceberg converts a constant to the column's type before it selects files and calls the replaced reader: `pyiceberg_converts_filter_constant`.
- **Test.** `tests/analytics/regressions/test_pyiceberg_not_in_returns_nulls.py`

**Resolution.** The engine does the same on plain Parquet, so this is [its dialect](../decisions/engine-dialects.md), and the test compares the two. The printed remedy was removed.
