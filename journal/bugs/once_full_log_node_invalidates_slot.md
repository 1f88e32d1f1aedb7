# once_full_log_node_invalidates_slot

- **Found by:** A model that tested histories under faults.
- **Symptom:** A slot within its limit became `lost` when a log node whose file system had been full won an election.
- **Cause:** The leader invalidated every slot that its own log lacked, although the other members had the records.
- **Fix:** It invalidates a slot that the size limit has truncated. For any other that it lacks, it asks the members for their status, and invalidates it only if none has the records. A reader that reaches no node with the records of a valid slot gets 58000 instead of 55000.
- **Cost:** While the leader lacks a slot's records, it sends each member two status requests a second. While a member is down, such a slot is shown as `lost` only once the leader's own log reaches the limit.
- **Tests:** `tests/feed/regressions/test_once_full_log_node_invalidates_slot.py`.
