# `nextval` and `clock_timestamp` fell beside an increment

Found by a model that tested transactions. Under concurrent `SET n = n + 1, version = nextval(...)`, a reader saw the row's
version go down.

**Cause.** The SET list ran before the increment counted as a row lock, so neither function ended the speculation. The log leader
then applied an older value over a newer one.

**Fix.** The read for an increment counts as the lock. Such a statement then validates its read and locks the row exclusively.

**Cost.** These updates wait for each other. Not measured.

**Test.** `tests/transactions/regressions/test_increment_regresses_version.py` fails on a0916a8 and passes now. Its last test checks the cause
without concurrency.
