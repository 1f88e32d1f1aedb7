# connection_limit_counts_wal_senders

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** A role with CONNECTION LIMIT 1 got 53300 for a replication connection beside an ordinary one, and the reverse. PostgreSQL admits both.
- **Cause:** The gateway counted and checked every client.
- **Fix:** `Startup::has_connection_limit` decides for the local and the cluster-wide count and check.
- **Cost:** None.
- **Tests:** `tests/sessions/regressions/test_connection_limit_counts_wal_senders.py`.
