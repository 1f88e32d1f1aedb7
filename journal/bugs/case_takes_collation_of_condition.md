# case_takes_collation_of_condition

- **Found by:** A model that tested clients.
- **Symptom:** In an ICU database, the query server ordered a CASE by bytes if its condition read a `COLLATE "C"` column.
- **Cause:** An expression had the collation of any column that it read.
- **Fix:** It also has the database's, unless a column reaches its result through strings alone. Not tried: the database's collation is still inferred from a column, which may be wrong if every column of the database is text.
- **Cost:** Such an ordering is refused, like any other in an ICU collation.
- **Tests:** `tests/analytics/regressions/test_case_takes_collation_of_condition.py`.
