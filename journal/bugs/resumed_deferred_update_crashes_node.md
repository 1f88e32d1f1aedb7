# resumed_deferred_update_crashes_node

- **Found by:** A model that tested transactions.
- **Symptom:** The statement after an UPDATE of a deferred foreign key crashed the node, if a generated column called an SQL function.
- **Cause:** Resuming the block queued the event without a snapshot, and that planned the generated columns, which ran the function.
- **Fix:** Queuing no longer plans them, and has a snapshot. A block keeps its backend if a table with pending events has an index whose expression or predicate may run a user's code.
- **Cost:** Those blocks do not detach.
- **Tests:** `tests/transactions/regressions/test_resumed_deferred_update_crashes_node.py`.
