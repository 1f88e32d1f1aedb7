# A cursor followed a later value of waterline.read_lsn

Found by a model that tested the clients and connectors.

**Symptom.** After a RESET, a cursor on a partitioned table returned a moved row twice. Two cursors that were declared at two positions both read the second.

**Cause.** Each scan read the setting when it began.

**Fix.** A query runs under the value with which it started, as if it had a SET clause.

**Cost.** A fetch under another value discards the session's cached plans. Not measured.

**Test.** `tests/transactions/regressions/test_cursor_follows_changed_read_lsn.py`, which fails on a0916a8.
