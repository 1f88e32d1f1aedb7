# The catalog refused the text columns of a pin of format version 1

Taken from the project's own docs.

- **Cause.** It borrowed SQL types from the newest descriptor of the same storage, which VACUUM FULL and DROP remove.
- **Fix.** It reads them from PostgreSQL's stored catalog at the position, with the [query server's code](old_pin_after_rewrite.md), which is now in `crates/columnar`.
- **Cost.** Each load of a table at such a position scans five catalogs (not measured).
- **Test.** `tests/analytics/regressions/test_catalog_refuses_rewritten_old_pin.py`
