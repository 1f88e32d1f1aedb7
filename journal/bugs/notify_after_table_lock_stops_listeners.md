# notify_after_table_lock_stops_listeners

- **Found by:** A model that tested clients and connectors.
- **Symptom:** After `BEGIN; LOCK TABLE jobs; ...; NOTIFY jobs; COMMIT`, no listener on any node gets that or any later notification until the next DDL, and each statement of a listener takes 20 s. DDL that locks and changes nothing, such as `CREATE INDEX IF NOT EXISTS`, has the same effect.
- **Cause:** `extract_notifications` in `crates/log/src/server/filter.rs` turns any `CatalogChange` into `Touch`, and `NotificationHub::follow_log` in `crates/compute/src/notifications/mod.rs` then calls `wait_for_catalog` with the commit's LSN. But `ControlState::apply_commit` does not advance `schema_lsn` for several kinds of change, such as a table lock's `InvalidateCatalogs` and `RequireUnwritten`. So the wait, which has no timeout, ends only with a later schema change. Confirmed: a COMMENT releases the backlog.
- **Fix:** `CatalogChange::advances_schema_lsn` decides in `apply_commit` and in the filter. `submit_commit` keeps its wider test, since it only raises a minimum position, which attached files need too.
- **Cost:** None. The fix is in the log nodes.
- **Tests:** `tests/sessions/regressions/test_notify_after_table_lock_stops_listeners.py`.
