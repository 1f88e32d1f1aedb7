# override_lets_empty_node_found_log

- **Found by:** A model that tested the fixes of the log's membership.
- **Symptom:** If the two running members are partitioned during the override, the one with an empty disk starts a log with a new cluster id, and the cluster stays down.
- **Cause:** By the configuration it is the only member, and only a better candidate's vote request keeps it from winning.
- **Fix:** No node helps to elect an empty log in a later timeline than the first. If no running member has ever had an election, the command stays in the first timeline, so it can still start a new log. A new message with the newest log's last entry was rejected, because the override must work at cluster version 4. An old log that is not empty can still win behind a partition, which is the documented risk.
- **Cost:** None.
- **Tests:** `tests/log/regressions/test_override_lets_empty_node_found_log.py`.
