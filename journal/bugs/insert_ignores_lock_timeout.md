# INSERT ignored `lock_timeout`

Found by a model that tested transactions. It waited for another transaction's uncommitted key without limit.

**Cause.** Insert checks always blocked, and PostgreSQL's timer does not run during a storage request.

**Fix.** Each lock request carries the wait policy of its checks. With a timeout set, they run before a NOWAIT or SKIP LOCKED
request, so that their timeout is not taken for a locked row.

**Cost.** One more field in the message from a backend to its node.

**Test.** `tests/transactions/regressions/test_insert_ignores_lock_timeout.py` fails on a0916a8 and passes now. `tests/transactions/test_lock_footprint.py`
has the case with SKIP LOCKED.
