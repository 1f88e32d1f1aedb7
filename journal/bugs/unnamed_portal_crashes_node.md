# unnamed_portal_crashes_node

- **Found by:** A model that investigated suspected bugs.
- **Symptom:** An Execute of the unnamed portal after a failed simple query crashed PostgreSQL.
- **Cause:** The failed portal points into the freed memory of its message. Stock 18.6 has the same fault.
- **Fix:** At ReadyForQuery in a failed block the backend clears that portal's statements and text, so the Execute gets 25P02.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_unnamed_portal_crashes_node.py`, `test_unnamed_portal_after_random_batches`.
