# status_misses_node_without_object_store

- **Found by:** A model that tested deployment.
- **Symptom:** While a compute node or query server cannot reach the object store, its scans of cold rows fail, but `status` lists no problem and its `/health` gives 200.
- **Cause:** `start_admin_thread` in `crates/cli/src/node/mod.rs` runs `probe_object_store` only on metadata nodes. The manifest follower in `crates/columnar/src/store.rs` only logs "cannot follow the manifest".
- **Fix:** Every role that uses the store runs the probe, and `status` names each node with two failures in a row. A compute node or query server fails `/health` only if another of its role reaches the store, since all of them serve hot rows in an outage of the store itself.
- **Cost:** A HEAD request of each node every 2 s. A metadata node reports an outage after up to 8 s instead of 7 s.
- **Tests:** `tests/operations/regressions/test_status_misses_node_without_object_store.py`.
