# status_misses_node_without_object_store

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested deployment.
- **Symptom:** While a compute node or query server cannot reach the object store, its scans of cold rows fail, but `status` lists no problem and its `/health` gives 200.
- **Cause:** `start_admin_thread` in `crates/cli/src/node/mod.rs` runs `probe_object_store` only on metadata nodes. The manifest follower in `crates/columnar/src/store.rs` only logs "cannot follow the manifest". This is from reading the code, and unconfirmed.
- **Proposed fix:** Every role that uses the store runs the probe, and `status` names each node that fails it. Its message should not claim that tiering is paused unless the active transcoder or metadata service is affected.
- **Tests:** `tests/operations/regressions/test_status_misses_node_without_object_store.py`, marked as an expected failure.
