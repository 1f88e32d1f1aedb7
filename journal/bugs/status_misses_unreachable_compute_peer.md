# status_misses_unreachable_compute_peer

- **Found by:** A model that tested deployment.
- **Symptom:** While two compute nodes cannot reach each other, each DDL statement takes 6.5 s and fails the other node's unrelated open transactions with 40001, but `status` lists no problem or bottleneck and every `/health` gives 200.
- **Cause:** `report_skipped` in `crates/postgres/src/ddl/peers/mod.rs` only writes a LOG line. Observers probe log nodes and page servers, but no compute node, so `list_problems` in `crates/cli/src/status/diagnosis.rs` has nothing to report.
- **Fix:** Each compute node connects to the other configured ones every 2 s and verifies their certificates (`peer_probe.rs`). `status` reports two failures in a row if both nodes run. The probe does not log in, which would take a connection slot and block DROP DATABASE. `/health` stays 200, because both nodes serve and neither is the one at fault.
- **Cost:** One connection for each pair and direction every 2 s.
- **Tests:** `tests/operations/regressions/test_status_misses_unreachable_compute_peer.py`.
