# A removed log node did not report its removal

- **Found by** a model that read the fixes of the log.
- **Symptom:** a node that was down during `waterline log remove` campaigned for good, and its status did not say why.
- **Cause:** the leader does not replicate to it, so its own membership still lists it.
- **Fix:** the leader answers a non-member's vote request with a message that changes only the status.
- **Cost:** a new message in protocol 3.
- **Test:** `tests/regressions/test_removed_log_node_reports_election.py`.
