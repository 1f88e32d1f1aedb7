# `verify --pin` rejected an intact pin after RENAME COLUMN

Found by a model that tested the fixes of analytics and verify.

- **Symptom.** It exited with 1 for an index on a hash of `to_jsonb` of the whole row. So it did after RENAME ATTRIBUTE of a type inside an indexed column.
- **Cause.** The check evaluates expressions with the current catalog, and compared only the positions and types of the table's columns with those of the pin.
- **Fix.** For an index with expressions or a predicate, it compares the attributes, their names and the enum labels of every type inside the row or columns that the index refers to.
- **Cost.** If they differ, the index has only the checks of the bucket at that position.
- **Test.** `tests/operations/regressions/test_verify_pin_rejects_renamed_column.py`
