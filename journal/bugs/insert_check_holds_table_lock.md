# insert_check_holds_table_lock

- **Status:** Open.
- **Found by:** The project's own list of known issues.
- **Symptom:** A function that waits for an inserted key already holds the table lock of its next statement, which can cause 40P01.
- **Cause:** The duplicate check of an insert inside a function is deferred, and PostgreSQL locks the next statement's tables before any hook runs.
- **Fix:** None was tried. Checking before each statement of a function would add a round trip to each of its inserts.
- **Tests:** `test_insert_check_holds_table_lock.py`, marked as an expected failure.
