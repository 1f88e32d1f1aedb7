# restart_position_makes_debezium_skip_changes

- **Found by:** A model that tested what other programs assume.
- **Symptom:** After a clean restart, Debezium 3.1 with `snapshot.mode=when_needed` skipped the slot's backlog.
- **Cause:** It requires `restart_lsn` to be below its last commit, and the slot showed that commit's end.
- **Fix:** The view shows a position below the commit. That alone fails once pgjdbc confirms a keepalive, so the restart position also stays at the last record with data, for up to 1,000 further records. A confirmed commit of an unpublished table still moves it, at once, while PostgreSQL's follows later.
- **Cost:** A slot retains up to 1,000 small records more.
- **Tests:** `tests/feed/regressions/test_restart_position_makes_debezium_skip_changes.py` sends the connector's commands. Debezium itself was not run again.
