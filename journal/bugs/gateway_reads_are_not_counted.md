# gateway_reads_are_not_counted

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the documented caveats.
- **Symptom:** After 500 reads by primary key, `pg_stat_user_tables.idx_scan` is 4 instead of 500, so a table that is only read by key looks unused.
- **Cause:** From its fourth execution the statement runs in `crates/compute/src/session/key_read/mod.rs`, which reports only to a Prometheus counter. Confirmed: with `waterline.enable_gateway_reads = off` the count is 500.
- **Proposed fix:** Count the scans and fetched rows of each table in the gateway, and let a backend add them to PostgreSQL's statistics periodically.
- **Tests:** `tests/sessions/regressions/test_gateway_reads_are_not_counted.py`, marked as an expected failure.
