# idle_transcoder_keeps_purged_keys

- **Status:** Fixed.
- **Found by:** A model that reviewed the mechanism.
- **Mechanism:** [Key indexes](../decisions/locating-replaced-rows.md).
- **Symptom:** After a compaction that no fold followed, the index of the replaced file stayed on the active transcoder's disk, with the keys of deleted rows.
- **Cause:** The sweep loaded the newest manifest only on a standby. The active node loads one only to fold.
- **Fix:** Every transcoder with indexes on its disk loads the newest manifest before a sweep, which costs one LIST in 10 s.
- **Tests:** `test_idle_transcoder_removes_the_index_of_a_replaced_file` in `test_key_indexes.py`.
