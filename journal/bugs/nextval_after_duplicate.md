# nextval_after_duplicate

- **Found by:** The project's own documents listed it as a difference from PostgreSQL.
- **Symptom:** A failed INSERT used up sequence values for the rows after its duplicate. `setval` and notices of built-in functions could follow it too.
- **Cause:** Keys are checked in batches.
- **Fix:** Those values, which no client has seen, return to the node's range if they are still its last. `setval`, `nextval` of a local sequence, an expression with an unrepeatable function and each notice run the checks first. The program test now compares the rows and notices before a 23505.
- **Rejected:** A check before each `nextval`. It would take a round trip for each row of a load with a serial key.
- **Cost:** A round trip for each such call or notice after an insert. Counted. If another session takes a value in between, a gap remains, as ranges leave them anyway.
- **Test:** `tests/transactions/regressions/test_nextval_after_duplicate.py`, which failed before the fix.
