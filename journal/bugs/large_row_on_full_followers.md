# large_row_on_full_followers

- **Found by:** A model that tested the limits.
- **Symptom:** One row above the followers' free space made both crash in a loop.
- **Cause:** The leader knew only whether a follower had room for one more segment.
- **Fix:** Each consensus message carries its sender's free space, and the leader refuses a write that it or a majority has no room for.
- **Cost:** One `statvfs` per tick, and a field in each consensus message (counted).
- **Tests:** `tests/log/regressions/test_large_row_on_full_followers.py`. Its set-up now makes log-0 the leader by a hand-over, because restarts of the leader sometimes alternated between the other two nodes.
