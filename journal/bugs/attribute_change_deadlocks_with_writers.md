# A change of an attribute deadlocked with writers

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** ADD ATTRIBUTE and an INSERT into a table with an index on the type deadlocked. The rebuilding of such indexes caused this.
- **Cause.** The statement locked the type and then the table, and a writer does the reverse.
- **Fix.** ALTER TYPE and ALTER TABLE lock those tables and indexes first. For a change that arrives by a cascade or by inheritance, see `indirect_type_change_deadlocks`.
- **Cost.** By count, a second scan of `pg_index` for each statement that changes a column.
- **Test.** `tests/ddl/regressions/test_attribute_change_deadlocks_with_writers.py`.
