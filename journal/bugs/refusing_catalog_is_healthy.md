# refusing_catalog_is_healthy

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested deployment.
- **Symptom:** A standby metadata node whose catalog refuses every client with 503 gives 200 on `/health`, and `waterline connect` names it instead of the other node, which serves.
- **Cause:** `send_heartbeats` in `crates/protocol/src/singleton.rs` sets `is_ready` whenever the log answers. `check_health` in `crates/cli/src/node/admin.rs` and `is_node_running` in `crates/cli/src/status/mod.rs` use only that. This is from reading the code, and unconfirmed.
- **Proposed fix:** A metadata node is ready only while its catalog would accept a new client. `connect` prefers a node without a problem.
- **Tests:** `tests/operations/regressions/test_refusing_catalog_is_healthy.py`, marked as an expected failure.
