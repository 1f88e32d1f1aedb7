# A function waits for a key while it holds a later table lock (open)

- **Found** in the [review of waits](../decisions/review-of-waits-and-notifications.md).
- **Symptom.** The key's holder requests a conflicting lock on the table of the function's next statement, and one of them gets 40P01. Nothing is lost.
- **Cause.** The duplicate check is deferred past the end of its statement, and PostgreSQL has no hook before it locks the next statement's tables.
- **Rejected,** without a build.
  - Checking at the end of each nested statement costs a round trip for each insert of a loop.
  - Checking before each PL/pgSQL statement that has a table not yet locked costs one for each such table, and misses SQL functions.
  - Releasing the later locks during the wait is wrong if a statement has already written under them.
  - Running the batch again with immediate checks covers only speculations.
- **Test.** `tests/transactions/regressions/test_insert_check_holds_table_lock.py`.
