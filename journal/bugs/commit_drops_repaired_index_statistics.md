# commit_drops_repaired_index_statistics

- **Found by:** A model that tested the fixes of statistics.
- **Symptom:** A transaction that analyzes a table, repairs its invalid expression index and analyzes it again leaves no statistics for that index. A regression of 36fe0ba4.
- **Cause:** Read, not confirmed: `discard_invalid_index_statistics` removes the statistics of each index that was invalid at an ANALYZE of the transaction.
- **Fix:** Open, and not tried. Skip an index that is valid at the commit.
- **Cost:** None yet.
- **Tests:** `tests/ddl/regressions/test_commit_drops_repaired_index_statistics.py`.
