# commit_drops_repaired_index_statistics

- **Found by:** A model that tested the fixes of statistics.
- **Symptom:** A transaction that analyzes a table, repairs its invalid expression index and analyzes it again left no statistics for that index. A regression of 36fe0ba4.
- **Cause:** `discard_invalid_index_statistics` removed the statistics of each index that was invalid at an ANALYZE of the transaction.
- **Fix:** It skips an index that is valid or dropped at the commit.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_commit_drops_repaired_index_statistics.py`.
