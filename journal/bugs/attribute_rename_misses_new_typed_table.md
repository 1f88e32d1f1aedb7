# RENAME ATTRIBUTE missed another node's new typed table

- **Found by** a model that tested the catalog.
- **Symptom.** The table kept the old column name.
- **Cause.** A typed table depends on its type but locks the type's relation, so that lock stayed local.
- **Fix.** A dependency on a composite type sends the lock on its relation.
- **Cost.** None.
- **Tests.** `tests/ddl/regressions/test_attribute_rename_misses_new_typed_table.py`.
