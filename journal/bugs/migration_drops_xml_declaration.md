# migration_drops_xml_declaration

- **Status:** Open. For generated columns from a source before PostgreSQL 18 it is a regression of 9c22c5aa; ordinary columns have it in 39505730 too.
- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** After a passed `verify` and the cutover, `document::text` lacks the source's `<?xml version="1.0" encoding="UTF-8"?>`. Only PostgreSQL 15 was tried.
- **Cause:** By reading, COPY and the checksums use `xml_out`, which omits a default declaration, while the cast returns the stored bytes. `pg_dump` and pgoutput call that function too.
- **Fix:** None was tried. The copy and the checksums can read such columns as `text`; streamed rows would still lose the declaration.
- **Tests:** `tests/operations/regressions/test_migration_drops_xml_declaration.py`, expected to fail.
