# migration_drops_xml_declaration

- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** After a passed `verify` and the cutover, `document::text` lacks the source's `<?xml version="1.0" encoding="UTF-8"?>`. For generated columns from a source before PostgreSQL 18 it is a regression of 9c22c5aa; ordinary columns have it in 39505730 too.
- **Cause:** COPY and the checksums use `xml_out`, which omits a default declaration and one leading newline, while the cast returns the stored bytes. `pg_dump` and pgoutput call that function too.
- **Fix:** The copy reads `xml` as `text`, also inside domains, arrays and composite types (`xml.rs`). The stream cannot, and `xml_send` shares the code of `xml_out`, so the binary protocol is no remedy. `verify` and the search for a keyless row therefore compare a form that `xml_out` does not change. The cutover compares the stored text, and copies the differing rows again as it does for unpublished generated columns.
- **Second fix:** A table that was [read by `COPY table TO`](source_read_fires_event_triggers.md) allowed no cast, so it kept the loss, with a warning. A table with `xml` is now read through the owner's function, like one with generated columns. Under an event trigger that refuses DDL and that the role cannot disable, the copy fails instead of altering values.
- **Cost:** From every version, the cutover's downtime includes a scan of each table with `xml`, and the replacement of the buckets that have a streamed row with a declaration.
- **Tests:** `tests/operations/regressions/test_migration_drops_xml_declaration.py`.
