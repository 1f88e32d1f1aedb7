# override_elects_replaced_log_nodes

- **Found by:** A model that tested operations.
- **Symptom:** `waterline log accept-data-loss-risk` let two replaced log nodes elect a leader, although every member's disk was current. The advised restore kept 1 of 100 rows.
- **Cause:** The command overrode each node that listed itself as a member. A replaced node does, from its stale disk or from the configuration, and two of them were a majority of their old list.
- **Fix:** The command overrides only the members according to the newest running log, and requires a majority of them. That was not enough: a true member with an
  empty disk also has a stale list, which may hold only itself. So in the first election of a timeline no node wins with, or votes for, a log that is older than a
  running candidate's (`consensus/first_election.rs`). The first version suppressed campaigns for a second, so the nodes did not hear each other, and the empty one won. A request that makes a node a mere voter would have needed a new message, which cannot be gated while the log has no leader.
- **Cost:** The election after an override starts about a second later.
- **Tests:** `tests/log/regressions/test_override_elects_replaced_log_nodes.py`, `tests/log/test_recovery_after_replacements.py`.
