# DDL in a restored copy was applied to a compute node of its source

- **Found by** a model that tested operations.
- **Symptom:** a constraint that was dropped in the copy vanished on a node of the source, where a duplicate then committed.
- **Cause:** the copy inherits the registry of compute nodes, and a peer session served anyone with the cluster secret.
- **Fix:** the first request of a peer transaction names the cluster id and the node that it expects. Any other node refuses it, and the caller then removes the entry, whose node has no session.
- **Cost:** protocol 3.
- **Tests:** `tests/operations/regressions/test_restored_copy_alters_source.py`.
