# spill_limit_stops_compaction

- **Found by:** A model that reviewed the limit on the temporary files of scans, which caused it.
- **Symptom:** A compactor with a `disk_budget` of 16 MiB failed every attempt to merge 32 overlapping files.
- **Cause:** The limit applied to every role, so it also failed the merge that would have ended the spills of scans.
- **Fix:** The compactor, the transcoder and the metadata service have no such limit, as in the last release.
- **Cost:** Their temporary files can exceed a small `disk_budget`. A compaction spills at most two reads of each of its inputs.
- **Tests:** `tests/tiering/regressions/test_spill_limit_stops_compaction.py`.
