# A log node's files exceeded `disk_budget`

- **Found by** a model that tested the core under faults and overload.
- **Symptom:** with commits of half a segment and no tiering, the files reached 140% of the budget.
- **Cause:** admission counts the entries' bytes, but a segment kept its preallocated size however early it ended.
- **Fix:** a finished segment is shortened if more than a sixteenth of it is unused.
- **Cost:** such a file is not reused, so its successor is zeroed in the background. At the default budget that takes entries above 1 MiB (not measured).
- **Test:** `tests/log/regressions/test_log_segments_exceed_disk_budget.py`.
