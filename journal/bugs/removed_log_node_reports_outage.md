# A removed log node reported an election or an outage

- **Found by** a model that tested operations.
- **Symptom:** a node that was down during `waterline log remove`, or restarted after it, campaigned for good and reported that writes wait.
- **Cause:** the leader does not replicate to it, so its own membership still lists it.
- **Fix:** the leader answers a non-member's vote request with a message that changes only the status. A node that knows of its removal no longer counts toward the majority of `accept-data-loss-risk`.
- **Cost:** a new message in protocol 3.
- **Tests:** `tests/log/regressions/test_removed_log_node_reports_outage.py`, `tests/log/regressions/test_removed_log_node_reports_election.py`.
