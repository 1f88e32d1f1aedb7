# A new collation of the primary key left a corrupt secondary index

- **Found by** a model that tested DDL.
- **Symptom.** Look-ups through that index failed with XX001.
- **Cause.** PostgreSQL attached the index's old storage after the primary key had given the rows new keys.
- **Fix.** After ALTER COLUMN TYPE, every index whose storage is older than its table's is rebuilt. The primary key's build uses
  the same rule.
- **Cost.** The build of that index. One that was corrupted earlier needs REINDEX.
- **Test.** `tests/indexes/regressions/test_reused_index_after_rekey.py`.
