# row_lock_missing_from_monitoring

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the documented caveats.
- **Symptom:** While an UPDATE waits for a row on its own node, `SELECT pid FROM pg_locks WHERE NOT granted` returns no row instead of the waiter, so the usual queries and alerts for blocked sessions show nothing.
- **Cause:** The wait is at a page server. `list_locks` in `crates/postgres/src/session/pids.rs` adds the table locks of detached blocks, but no row for a listed row wait. This is from reading the code, and unconfirmed.
- **Proposed fix:** For each wait that shows as `Lock`, `transactionid`, list a `transactionid` lock that is not granted, and a granted one with the same id for each local holder.
- **Tests:** `tests/sessions/regressions/test_row_lock_missing_from_monitoring.py`, marked as an expected failure.
