# refusing_catalog_is_healthy

- **Found by:** A model that tested deployment.
- **Symptom:** A standby metadata node whose catalog refuses every client with 503 gives 200 on `/health`, and `waterline connect` names it instead of the other node, which serves.
- **Cause:** `send_heartbeats` in `crates/protocol/src/singleton.rs` sets `is_ready` whenever the log answers. `check_health` in `crates/cli/src/node/admin.rs` and `is_node_running` in `crates/cli/src/status/mod.rs` use only that.
- **Fix:** The catalog sets `refuses_clients` in the node's status by the check that it applies to clients. `/health`, `connect` and `query` use it. The node stays ready for the other nodes, so it can still start and take over in an outage.
- **Cost:** While tiering is paused for longer than `max_staleness_seconds`, a load balancer drops all catalogs, also for reads of history.
- **Tests:** `tests/operations/regressions/test_refusing_catalog_is_healthy.py`.
