# status_misses_unreachable_compute_peer

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested deployment.
- **Symptom:** While two compute nodes cannot reach each other, each DDL statement takes 6.5 s and fails the other node's unrelated open transactions with 40001, but `status` lists no problem or bottleneck and every `/health` gives 200.
- **Cause:** `report_skipped` in `crates/postgres/src/ddl/peers/mod.rs` only writes a LOG line. Observers probe log nodes and page servers, but no compute node, so `list_problems` in `crates/cli/src/status/diagnosis.rs` has nothing to report. This is from reading the code, and unconfirmed.
- **Proposed fix:** A compute node probes its registered peers, and reports one that runs but that it cannot log in to, with the cause, in its status and a metric.
- **Tests:** `tests/operations/regressions/test_status_misses_unreachable_compute_peer.py`, marked as an expected failure.
