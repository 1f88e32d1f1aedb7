# lastval ignored an added identity column

Found by a model that tested server-side SQL.

**Symptom.** After ADD COLUMN had numbered three rows, `lastval` returned an older value of another sequence.

**Cause.** The table's rewrite calls PostgreSQL's sequence code without any hook, and the session's values are kept outside that code.

**Fix.** During and after ALTER TABLE, the session copies PostgreSQL's own `currval` of each identity sequence that the statement has created.

**Cost.** None outside ALTER TABLE.

**Test.** `tests/transactions/regressions/test_lastval_misses_added_identity.py`, which fails on ddf9c8c.
