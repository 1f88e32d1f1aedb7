# notification_sender_id_collides

- **Found by:** A model that tested caveats.
- **Symptom:** Two open sessions on different nodes had the same process id, so a listener took another session's notification for its own.
- **Cause:** All nodes drew their session numbers from one range.
- **Fix:** Each node has one of 1,024 ranges, selected by the hash of its name, or the next free one in the order of the configuration. Ranges from the log were rejected, since a node must start while the log is full. Two nodes can share a range only while they run with different configurations, and if their names' hashes collide.
- **Cost:** A node reuses a number after 2 million logins.
- **Tests:** `tests/sessions/regressions/test_notification_sender_id_collides.py`. It checks the ranges, because the reported collision took up to 100,000 logins on 12 nodes.
