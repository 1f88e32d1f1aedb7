# stalled_feed_consumer_restarts_node

- **Found by:** A model that tested the connectors.
- **Symptom:** While a consumer did not read, DROP DATABASE on another node restarted PostgreSQL on the consumer's node.
- **Cause:** The sender blocked in a write, where it absorbed no signal barrier. The drop waited for it, was terminated, and forced a rebuild.
- **Fix:** The sender never blocks in a write. While it waits it processes interrupts, reads replies and enforces `wal_sender_timeout`.
- **Cost:** A consumer that neither reads nor replies for `wal_sender_timeout` is now disconnected, as in PostgreSQL.
- **Tests:** `tests/feed/regressions/test_stalled_feed_consumer_restarts_node.py`.
