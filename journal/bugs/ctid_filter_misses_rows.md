# Filters on `ctid` matched nothing in UPDATE and DELETE

Found by a model that tested transactions. `WHERE ctid::text = $1` changed no row, and `ctid <> $1` failed with 0A000.

**Cause.** The scan that locks rows in batches evaluated its filter with a placeholder as each row's `ctid`.

**Fix.** In a transaction that reads `ctid`, it uses the row's canonical identifier.

**Cost.** Such a transaction keeps a handle for each row that the filter rejects. Not measured.

**Test.** `tests/transactions/regressions/test_ctid_filter_misses_rows.py` fails on a0916a8 and passes now.
