# removed_log_node_cannot_be_added

- **Found by:** A model that tested operations.
- **Symptom:** `waterline log add` could not add a running node that had been removed.
- **Cause:** The leader asked the node for a sign of life with a message that is answered only if it names an unknown incarnation.
- **Fix:** It sends a message that is always answered.
- **Cost:** One more kind of consensus message.
- **Tests:** `tests/log/regressions/test_removed_log_node_cannot_be_added.py`.
