# PyIceberg's filters lost or invented the old rows of an added column

Found by a model that tested analytics.

- **Symptom.** After `ADD added date DEFAULT '2024-03-01'`, the filter `added = '2024-03-01'` selected none of 100 old rows. Without a default, `added != 3` selected them all.
- **Cause.** For a column that a file lacks, PyIceberg 0.12 evaluates the predicate in Python: it compares a `date` or `UUID` with the literal's integer or bytes, and treats `None != 3` as true.
- **Fix.** The printed settings wrap PyIceberg's reader of one file. If the filter names a column that the file lacks, or a decimal, it reads the rows first and filters them in Arrow. From reading PyIceberg's source, no metadata avoids the defect: statistics never prune `!=`, and a partition value cannot be null. Refusing until a rewrite would have made every ADD COLUMN rewrite its table, and left pins unreadable in PyIceberg and Polars.
- **Cost.** Such filters skip no row groups (not measured). The wrapper replaces a private function, so it applies only to 0.12. A program that builds its own `RestCatalog` without it keeps the defect.
- **Test.** `tests/analytics/regressions/test_pyiceberg_filter_on_added_column.py`

## Second fix

A program without the wrapper still got 0 rows for 100, and 100 for 0.

- **Fix.** The patch announces itself in a header. Without it the catalog refuses a column that a file lacks, unless its default is a boolean, an integer, a decimal or a string,
  which PyIceberg compares correctly. `waterline purge` ends the refusal. An automatic rewrite was rejected again, since every ADD COLUMN would rewrite the history.
- **Cost.** Polars loads tables through PyIceberg and cannot be told apart, so it is refused too without the patch, as are later PyIceberg versions. A purge now also rewrites files
  that lack a column without a default.
