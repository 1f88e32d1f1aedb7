# A log node that was down during its removal reported an election

Found by a model that tested the fixes of the log. The cause and the fix are those of
[removed_log_node_reports_outage](removed_log_node_reports_outage.md). The test is `tests/log/regressions/test_removed_log_node_reports_election.py`.
