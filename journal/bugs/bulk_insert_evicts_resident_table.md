# A bulk insert evicted a resident table

- **Found by** a model that tested storage.
- **Symptom:** after one transaction of a sixth of the disk budget, reads of a declared table were cold.
- **Cause:** eviction writes the table's new copy before it frees anything, and dropped the table if the copy did not fit.
- **Fix:** in that case it rewrites the oldest layers without the other tables' rows, and raises the horizon. The resident table's changes stay in the layers until a refresh fits.
- **Cost:** on a nearly full disk, one abandoned copy and one rewrite for each such layer. Not measured.
- **Tests:** `tests/pageserver/regressions/test_bulk_insert_evicts_resident_table.py`, and the model test in `crates/pageserver/tests/store`.
