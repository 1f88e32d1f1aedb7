# row_lock_missing_from_monitoring

- **Found by:** A model that tested the documented caveats.
- **Symptom:** While an UPDATE waits for a row on its own node, `SELECT pid FROM pg_locks WHERE NOT granted` returns no row instead of the waiter, so the usual queries and alerts for blocked sessions show nothing.
- **Cause:** The wait is at a page server. `list_locks` in `crates/postgres/src/session/pids.rs` adds the table locks of detached blocks, but no row for a listed row wait.
- **Fix:** `pg_locks` has an ungranted `transactionid` lock for each backend that waits at a page server, and a granted one for its local holder. A session in the gateway's queue of a row has an ungranted `tuple` lock.
- **Cost:** Each read of `pg_locks` asks the gateway, and the page servers if a backend waits for a row. The `transactionid` is the holder's process id, since it need not have a transaction id.
- **Tests:** `tests/sessions/regressions/test_row_lock_missing_from_monitoring.py`.
