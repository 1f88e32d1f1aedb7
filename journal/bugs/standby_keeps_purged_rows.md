# standby_keeps_purged_rows

- **Found by:** A model that tested the log and locks.
- **Symptom:** A replaced or removed log member that kept running never deleted its segments.
- **Cause:** It receives no watermark, so its restart position stays below its last entry.
- **Fix:** The leader takes a checkpoint when it finds such a node, and sends it once the restart position and all slots have passed it. That replaces the node's whole log, with a message that every version knows. Letting the node truncate by itself was rejected: it cannot tell what is tiered, it may become a member again, and its uncommitted entries would stay. A node whose entries are of a timeline before `accept-data-loss-risk` keeps them, since they may be the only copy.
- **Cost:** A ping to each configured non-member every 10 s, and one checkpoint for each former member and leader.
- **Tests:** `test_standby_keeps_purged_rows.py`, which no longer needs a faster clock. The exception for an earlier timeline has no test.
