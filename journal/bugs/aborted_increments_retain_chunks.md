# aborted_increments_retain_chunks

- **Found by:** A model that reviewed commit blocks, by reading. It was reproduced in a unit test only.
- **Mechanism:** [Commit blocks](../decisions/commit-blocks.md).
- **Symptom:** The log leader's recent increments could exceed their 32 MiB. At worst each of 200,000 small rows kept 64 KiB allocated (computed).
- **Cause:** Rows share chunks of 64 KiB. A commit whose later increment fails has already copied its earlier rows there. Those stopped counting toward the limit, but any retained row keeps its whole chunk.
- **Fix:** Their bytes, up to one chunk, count toward the last retained row until it is evicted.
- **Tests:** None now. The cache of [lock-free commits](../decisions/lock-free-commits.md) copies rows into a ring of fixed size, and retains no chunk.
