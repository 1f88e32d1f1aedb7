# DDL skipped a node without a free connection

- **Found by** a model that tested the cluster under stress.
- **Symptom.** ALTER TABLE committed through that node's locks, and its readers failed.
- **Cause.** Every refused connection counted as a dead node.
- **Fix.** After "too many clients" the statement retries, until `lock_timeout` or for 75 s, which outlasts idle pooled backends. The deadlock
  detector does not see this wait, hence the limit. A `setval`, which has already committed, still skips the node.
- **Cost.** DDL can fail with 53300.
- **Tests.** `tests/ddl/regressions/test_busy_node_is_skipped_by_ddl.py`.
