# ADD UNIQUE USING INDEX ... DEFERRABLE corrupted the index

- **Found by** a model that tested DDL.
- **Symptom.** Old entries stayed after an update, so a DELETE removed the wrong row.
- **Cause.** A deferrable index has another stored form, and only a promotion to a primary key rebuilt its index.
- **Fix.** Every promotion that changes the form rebuilds the index. Foreign keys of the same statement are added after that,
  because their validation may read it.
- **Cost.** The statement builds the index again, and event triggers fire twice if it also adds a foreign key. An index that was
  promoted earlier needs REINDEX.
- **Test.** `tests/indexes/regressions/test_deferrable_using_index.py`.
