# The largest `timestamp(0)` could not be read

Found by a model that tested limits. PostgreSQL rounds the largest timestamp up to 294277-01-01. The row committed, and every read
of the column failed with XX001.

**Cause.** The value is stored as text, which `timestamp_in` rejects.

**Fix.** For stored values, the input functions of both timestamp types accept that one text. This also covers arrays, ranges and
rows that earlier versions stored.

**Cost.** One more indirect call for each parsed timestamp. Not measured.

**Test.** `tests/analytics/regressions/test_rounded_timestamp_is_unreadable.py` fails on a0916a8 and passes now.
`tests/transactions/test_row_identity.py` has an array, a range and a primary key.
