# Updates took FOR UPDATE after ADD COLUMN ... UNIQUE

Found by a model that tested transactions. Ordinary updates of older rows deadlocked with foreign key checks, or failed them with
40001.

**Cause.** A column that the old row lacks counted as changed.

**Fix.** The comparison uses the column's missing value.

**Cost.** The first update of such a row encodes the missing values. Not measured.

**Test.** `tests/indexes/regressions/test_added_unique_column_key_lock.py` fails on a0916a8 and passes now.
