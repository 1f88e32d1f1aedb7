# A pin of format version 1 was unreadable after VACUUM FULL or DROP

Found by a model that tested operations.

- **Symptom.** The query server failed with `the type of "id" was not recorded`. After a change of collation it used the new one at the pin.
- **Cause.** Descriptors of format version 1 have no SQL types, and the query server borrowed those of the newest descriptor with the same storage id.
- **Fix.** It reads types, domains and collations from PostgreSQL's stored catalog at the position, which also covers DDL between the pin and the upgrade.
- **Cost.** Each statement at such a position scans five catalogs of each database (not measured). The Iceberg catalog still borrows, and after a rewrite answers 400 for the text columns of such a pin.
- **Test.** `tests/tiering/regressions/test_old_pin_after_rewrite.py`
