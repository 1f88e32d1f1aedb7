# nextval was out of order under an implicit lock

Found by a model that tested the fixes of sequences and past reads.

**Symptom.** After a LOCK TABLE or FOR UPDATE on one node, an INSERT or a foreign key check on another got the lock and then a lower value.

**Cause.** Only explicit locks renewed the node's range.

**Fix.** A foreign key check counts as a row lock, for the clock functions too. Renewing the range under every table lock would make each INSERT wait for the log, which is why an earlier fix left it out. Instead, a lock that excludes writers expires the ranges of each node before that node's statements continue, with the values that a failed attempt has kept for its retry. That last part has no test.

**Cost.** Two round trips to the log for a CACHE 1 `nextval` after a foreign key check. A PL/pgSQL loop of 2,000 inserts with a serial key and a foreign key took 3.3 to 4.0 s instead of 0.9 to 1.1 s, and one INSERT of 100,000 such rows 0.40 to 0.52 s instead of 0.38 to 0.40 s (three runs each, development build, busy machine). DDL can leave a gap in every busy sequence.

**Test.** `tests/regressions/test_implicit_lock_keeps_sequence_range.py`, which fails on ddf9c8c.
