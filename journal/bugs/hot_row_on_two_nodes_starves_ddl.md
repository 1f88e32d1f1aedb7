# Writers of two nodes that queue for one row starve a third node's DDL

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Symptom.** ALTER TABLE never gets its lock if one node's turns at the row are over 4 s apart. The fix of `hot_row_writers_starve_ddl` missed this case.
- **Cause.** `extend_wait` counted a row's holder on another node as an external wait, and the number of holders does not fall within
  `MAX_LOCK_ATTEMPT_TIMEOUT`. The request leaves the queue, and new writers enter.
- **Rejected.** A longer timeout would also prolong every cycle through the queue.
- **Fix.** `WaitChains` follows the holder's wait through the page servers' wait-for graph. The request keeps its position if every process on the way
  waits only for rows. Compute nodes now also report the processes that are queued behind such a request, which would otherwise appear to be running.
- **Not built.** A search for a cycle through the request. The graph omits the edges to such a request, because the deadlock detector would fail a
  statement that leaving the queue saves, and it has no edges for waits on the catalog.
- **Cost.** By count, one request to each page server every 0.2 s, while a holder of the table waits for a row that no other holder has.
- **Test.** `tests/ddl/regressions/test_hot_row_on_two_nodes_starves_ddl.py`.
