# statistics_purge_drops_index_statistics

- **Found by:** A model that tested the core.
- **Symptom:** On a table that is written continuously, an expression index has no row in `pg_stats` after every second round of the purge, on all nodes. Only plans are affected. At the default settings, rounds are over nine days apart.
- **Cause:** `TABLE_QUERY` (`crates/postgres/src/ddl/statistics/purge.rs`) selects every written relation that has statistics, which includes the index. After the table's ANALYZE, `remove_statistics` runs for the index, and ANALYZE skips an index. The next round does not select it, since it has no statistics.
- **Fix:** `TABLE_QUERY` selects an index's table in its place. Only excluding indexes would keep the samples of one whose table has no statistics.
- **Cost:** None.
- **Tests:** `tests/ddl/regressions/test_statistics_purge_drops_index_statistics.py`.
