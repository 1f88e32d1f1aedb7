# The catalog refused a pin between two watermarks

Taken from the project's own docs.

- **Cause.** The files of the fold also hold later commits, and Iceberg engines cannot filter by LSN.
- **Fix.** For such a pin, the catalog copies the visible rows and deletes of that fold's files to `iceberg/`, with the schema of the position. The copies expire like the other objects there.
- **Cost.** The first request for a table copies up to one fold's data of that table, and again after each 15 to 30 minutes (not measured).
- **Test.** `tests/analytics/regressions/test_catalog_refuses_pin_between_watermarks.py`
