# A foreign key was validated through an outdated index

- **Found in** the project's own list of known issues.
- **Symptom.** An ALTER TABLE that changed the primary key's collation and a unique column's type, and added a foreign key to that
  column, failed with XX001.
- **Cause.** PostgreSQL attached the unique index's old storage after the rows had got new keys, and validated the foreign key before the
  index was rebuilt at the end of the statement.
- **Fix.** The planner omits an index whose storage is older than its table's. Moving the foreign key to a second statement was rejected:
  it fires event triggers twice, and misses the existing constraints that the statement validates again.
- **Cost.** That validation cannot use the index. By count, planning searches the transaction's list of new storage twice for each index.
- **Test.** `tests/indexes/regressions/test_foreign_key_reads_outdated_index.py`.
