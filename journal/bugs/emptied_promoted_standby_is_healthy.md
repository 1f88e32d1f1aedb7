# emptied_promoted_standby_is_healthy

- **Found by:** A model that tested operations.
- **Symptom:** A promoted standby that restarts with an empty directory and cannot reach the leader reports ready, so `status --wait` exits 0 while only two of three members have the log.
- **Cause:** Without a log, the node takes its members from the configuration, which omits standbys. So it takes itself for one.
- **Fix:** `waterline status` asks each running standby that the leader lists as a member, and reports it if its own members omit it.
- **Limits:** The node's own `/health` still gives 200, since it cannot know that it is a member.
- **Cost:** One request for each promoted standby.
- **Tests:** `tests/log/regressions/test_emptied_promoted_standby_is_healthy.py`.
