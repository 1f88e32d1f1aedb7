# A change of a row type by a cascade deadlocked with a writer

- **Found in** the project's own list of known issues.
- **Symptom.** 40P01 between DROP DOMAIN CASCADE, or ADD COLUMN of a parent, and an INSERT into a table with an index on the changed type.
- **Cause.** The statement learns of the index only after it has locked the type, and a writer locks them in the other order.
- **Fix.** Unless the table and the index are free, the statement restarts and locks them first.
- **Cost.** Its work so far and its notices are then repeated. Not measured.
- **Test.** `tests/ddl/regressions/test_indirect_type_change_deadlocks.py`.
