# A node that was cut off from the log kept `/health` at 200

- **Found by** a model that tested operations.
- **Symptom:** every login to a compute node failed, while `/health` and `status` were healthy.
- **Cause:** no role cleared its readiness when it lost the log.
- **Fix:** the admin thread of every role but the log and the object store asks the leader each second. After two failures of 3 s each the node is not ready, and names the cause.
- **Cost:** one request per node and second (counted).
- **Tests:** `tests/operations/regressions/test_isolated_node_is_healthy.py`.
