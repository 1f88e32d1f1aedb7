# stalled_follower_stops_replay

- **Found by:** A model that tested client histories under faults.
- **Symptom:** While one follower's disk stalled, the page servers that read from it stopped replaying.
- **Cause:** The follower heard heartbeats, and so told its readers that there were no new records.
- **Fix:** Each consensus message carries its sender's commit index. A follower that lacks it for 0.2 s sends the readers at its end to another node, and reports a stalled disk after 3 s.
- **Cost:** A field in each consensus message (counted). Readers may move to the leader for 3 s while the followers receive a very large entry.
- **Tests:** `tests/log/regressions/test_stalled_follower_stops_replay.py`.
