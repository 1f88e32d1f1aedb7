# stalled_feed_consumer_restarts_node

- **Found by:** A model that tested the connectors.
- **Symptom:** While a consumer did not read, DROP DATABASE on another node restarted PostgreSQL on the consumer's node.
- **Cause:** The sender blocked in a write, where it absorbed no signal barrier. The drop waited for it, was terminated, and forced a rebuild.
- **Fix:** The sender never blocks in a write. While it waits it processes interrupts, reads replies and enforces `wal_sender_timeout`. The first copy of a subscriber runs on the same kind of connection, so every dedicated backend absorbs barriers while it waits to write. Not covered: a message above 64 MiB, and a dedicated backend that waits for the input of COPY FROM.
- **Cost:** A consumer that neither reads nor replies for `wal_sender_timeout` is now disconnected, as in PostgreSQL.
- **Tests:** `tests/feed/regressions/test_stalled_feed_consumer_restarts_node.py`.
