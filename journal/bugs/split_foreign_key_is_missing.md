# ALTER TABLE did not find the foreign key that it added

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** ADD PRIMARY KEY USING INDEX, ADD FOREIGN KEY and VALIDATE or ALTER CONSTRAINT of that key failed with 42704 in one
  statement.
- **Cause.** Only ADD FOREIGN KEY moved to the statement that runs after the index is rebuilt.
- **Fix.** VALIDATE CONSTRAINT, ALTER CONSTRAINT, OWNER TO and ENABLE or DISABLE TRIGGER ALL move with it. VALIDATE CONSTRAINT
  also moves alone, because it may read the index.
- **Cost.** Event triggers fire for both parts of the statement.
- **Test.** `tests/ddl/regressions/test_split_foreign_key_is_missing.py`.
