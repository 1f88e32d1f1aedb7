# fenced_session_reads_locked_row

- **Found by:** A test of a paused compute node, written for key reservations in transaction blocks.
- **Symptom:** A node was paused and fenced, and another updated a row that one of its transactions had locked. Just after the pause, that transaction read the old version instead of failing with 40001.
- **Cause:** A locked row is read from the transaction's own copy. A read position showed a change of lock owner, but only the next heartbeat showed a fence. A speculating statement checked for no fence at all,
  and took no position if it read only locked rows.
- **Fix:** A position has the number of open sessions and the newest id. If they differ from the last ones, the client asks the leader about its session before it uses the position. A speculation in a block that reads a locked row is validated.
- **Cost:** One request for each client whenever a session begins or ends.
- **Test:** `tests/transactions/regressions/test_fenced_session_reads_locked_row.py`.
