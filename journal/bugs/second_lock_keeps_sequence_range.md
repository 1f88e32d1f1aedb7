# nextval descended under a transaction's second lock

Found by a model that tested server-side SQL.

**Symptom.** Under its second advisory or table lock, a transaction got 52 after the previous holder on another node had got 83.

**Cause.** A new lock renewed a sequence's range once for each command id, and only writes and row locks advance that id.

**Fix.** Every advisory or table lock renews the range. The bound remains for row locks.

**Cost.** By count, one request to the log for each such lock that a `nextval` follows.

**Test.** `tests/transactions/regressions/test_second_lock_keeps_sequence_range.py`, which fails on a0916a8.
