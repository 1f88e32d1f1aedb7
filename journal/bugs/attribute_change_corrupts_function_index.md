# A change of an attribute's collation corrupted an index on a function

- **Found by** a model that tested DDL.
- **Symptom.** After ALTER TYPE ... ALTER ATTRIBUTE ... TYPE with another collation, an index on a function of that result type missed
  rows and accepted duplicates.
- **Cause.** A key encodes each attribute by its type and collation, and only added and dropped attributes were noticed.
- **Fix.** Any of the three changes rebuilds the indexes with an expression whose type contains the row type. That replaces the refusal
  of `bugs/composite_change_corrupts_index.md`. An older snapshot of a table that was rewritten afterwards does not use the old entries.
- **Cost.** The statement locks and reads those tables as REINDEX does. By count, one more catalog lookup for each altered column.
- **Test.** `tests/indexes/regressions/test_attribute_change_corrupts_function_index.py`.
