# upsert_during_row_type_rewrite

- **Found by:** A model that tested the SQL fixes. It was the open part of [event_trigger_upsert_never_ends](event_trigger_upsert_never_ends.md).
- **Symptom:** An upsert in a `table_rewrite` trigger, a default or a USING clause got 55006 if a unique index had keys of the rewritten table's row type.
- **Cause:** Such an index was rebuilt only at the end of ALTER TABLE, and its old keys match no new one.
- **Fix:** The catalog is complete when those functions run. A statement with ON CONFLICT now first rebuilds the outdated unique indexes that ALTER TABLE has locked (`rebuild_arbiter_indexes`). An index counts as rebuilt by the id of its storage, so a rolled-back subtransaction undoes that too.
- **Open:** An index of a table that is itself altered, whose rows do not match its descriptor before the rewrite, still gives 55006. So does, by the code, one that an enclosing statement has open, or whose type changes only through inheritance or a typed table.
- **Cost:** Such an index is built twice, and once more after each subtransaction that rebuilt it and was rolled back.
- **Tests:** `tests/ddl/regressions/test_upsert_during_row_type_rewrite.py`, of which one is expected to fail.
