# cancel_lost_behind_lone_sync

- **Found by:** A model that tested the last fixes.
- **Symptom:** In an outage of the log, a canceled pipeline committed its DELETE if a batch with only Sync or Close preceded it.
- **Cause:** The gateway passed an ignored request on to the next batch only after a command tag, since an error can leave before the end of the output.
- **Fix:** It also passes the request on after a batch without a statement, and takes errors from the backend's completion.
- **Cost:** None.
- **Test:** `tests/sessions/regressions/test_cancel_lost_behind_lone_sync.py`.
