# A concurrent index build blocked another node's writers without limit

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** They waited for as long as a transaction stayed open that had begun during the build's first wait. The fix of
  `overlapping_transactions_starve_ddl` caused it.
- **Cause.** The build's request for a SHARE lock kept its position in the queue.
- **Fix.** After 4 s the request leaves the queue, and the build waits for the holders without blocking that node's writers. Then it
  queues again for twice as long.
- **Rejected.** Never extending the request lets overlapping write transactions starve the build.
- **Cost.** Beside overlapping transactions of more than 4 s, the build takes several rounds, and blocks its own node's writers during all of them.
- **Test.** `tests/indexes/regressions/test_concurrent_build_blocks_remote_writers.py`.
