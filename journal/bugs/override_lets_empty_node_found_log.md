# override_lets_empty_node_found_log

- **Found by:** A model that tested the fixes of the log's membership.
- **Symptom:** If the two running members are partitioned during the override, the one with an empty disk starts a log with a new cluster id, and the cluster stays down.
- **Cause:** By the configuration it is the only member, and only a better candidate's vote request keeps it from winning.
- **Fix:** Open, and not tried. The request should carry the newest log's last entry, so that an older log may vote but not campaign. That needs a new message.
- **Cost:** None yet.
- **Tests:** `tests/log/regressions/test_override_lets_empty_node_found_log.py`.
