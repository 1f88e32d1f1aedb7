# cutover_refuses_xml_beside_generated_column

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** From PostgreSQL 15, the cutover fails with "columns that are not generated differ too" if a table has a generated column such as `price * 2`, and an `xml` value with a blank line after its declaration. `verify` reports the table beforehand. A regression of 9c22c5aa; 39505730 cuts over.
- **Cause:** `xml_out` removes one leading newline in each call, so the two sides' checksums differ. See [`migration_drops_xml_declaration`](migration_drops_xml_declaration.md).
- **Fix:** The checksum of the published columns ignores the default declaration and all leading newlines, so the cutover replaces such a row instead of refusing it.
- **Cost:** That of the other bug.
- **Tests:** `tests/operations/regressions/test_cutover_refuses_xml_beside_generated_column.py`.
