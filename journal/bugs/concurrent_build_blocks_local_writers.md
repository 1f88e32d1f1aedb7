# A concurrent build blocked its own node's writers without end

- **Found by** a model that tested indexes and DDL.
- **Symptom.** A client that wrote on a second connection before it committed the first waited without end beside CREATE INDEX CONCURRENTLY on its node.
- **Cause.** The build requested its local SHARE lock without a timeout, and kept it while it waited for other nodes.
- **Fix.** The request leaves the queue after 1 s, waits for the holders, and tries again for twice as long. The lock is released whenever the attempt on other nodes is.
- **Cost.** A build beside long writers needs more attempts.
- **Test.** `tests/indexes/regressions/test_concurrent_build_blocks_local_writers.py`.
