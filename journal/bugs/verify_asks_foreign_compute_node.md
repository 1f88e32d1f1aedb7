# `verify` of a backup recomputed the indexes of its source

Found by a model that tested the fixes of analytics and verify.

- **Symptom.** It exited with 0 for a restored copy with an outdated index, whose configuration had the addresses of the running source.
- **Cause.** It logged in with the shared secret, and never checked the node's cluster.
- **Fix.** The node's `waterline.get_cluster_id()` must be the id of the newest manifest. Otherwise the status is 3.
- **Limit.** A copy of the objects that no restore has made keeps the id, so the source's nodes still answer for it.
- **Cost.** By count, one more load of a manifest, and one more connection for each database.
- **Test.** `tests/operations/regressions/test_verify_asks_foreign_compute_node.py`
