# A concurrent index build blocked another node's writers without limit

- **Found by** a model that tested the fixes of DDL across nodes.
- **Symptom.** They waited for as long as a transaction stayed open that had begun during the build's first wait. The fix of
  `overlapping_transactions_starve_ddl` caused it.
- **Cause.** The build's request for a SHARE lock kept its position in the queue.
- **Fix.** The requests of a concurrent build are not extended, so writers pass at least every 4 s, as before that fix.
- **Cost.** As before that fix, overlapping write transactions of more than 4 s on another node can delay the build without limit.
- **Test.** `tests/regressions/test_concurrent_build_blocks_remote_writers.py`.
