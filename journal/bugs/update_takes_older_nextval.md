# Successive UPDATEs on two nodes lowered a row's version

Found by a model that tested transactions. With any plan but a scan of one primary key, about half of the updates took a lower
`nextval` than the one before.

**Cause.** A node took a new range only after a lock, and those plans evaluate the SET list before they lock.

**Fix.** The first `nextval` within an UPDATE, MERGE or locking SELECT takes a new range, and so does the first after each recheck
of a changed row. That orders the value after the version that was read, as in PostgreSQL, without an earlier lock.

**Cost.** Two round trips for each such statement and recheck, with CACHE 1. Counted from the code.

**Test.** `tests/transactions/regressions/test_update_takes_older_nextval.py` fails on a0916a8 and passes now. One of its tests has a recheck.
