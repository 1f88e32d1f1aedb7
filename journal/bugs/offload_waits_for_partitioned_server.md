# Reports waited for a query server without page servers

- **Found by** a model that tested the documented caveats.
- **Symptom:** while the query server could not reach the page servers, each report waited for `retry_timeout_ms`, and `status` listed no problem.
- **Cause:** its health check asked only the log and the object store, and ended with a statement's first rows.
- **Fix:** the check also fails if no replica of some shard has answered a probe for 3 s, and runs until the last row. The node reports that as its
  problem. Asking the log whether most observers reach them failed: a cluster may have only two.
- **Cost:** during such a partition, a report that needs only column files also runs locally.
- **Tests:** `tests/analytics/regressions/test_offload_waits_for_partitioned_server.py`.
