# A change of a composite type corrupted an index on a function

- **Found by** a model that investigated suspected bugs.
- **Symptom.** After ALTER TYPE ... ADD or DROP ATTRIBUTE, an index on a function of that result type missed rows and accepted
  duplicates.
- **Cause.** The check for such indexes used `pg_depend`, where the index depends on the function and not on its type.
- **Fix.** The check compares the type of every indexed expression with all types that contain the row type. Those indexes are
  rebuilt. The first fix refused the statement instead, and missed a change of an attribute's type.
- **Cost.** One scan of `pg_index` for each statement that adds or drops a column. Not measured.
- **Test.** `tests/indexes/regressions/test_composite_change_corrupts_index.py`.
