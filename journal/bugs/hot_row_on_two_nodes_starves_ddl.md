# Writers of two nodes that queue for one row starve a third node's DDL (open)

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Symptom.** ALTER TABLE never gets its lock if one node's turns at the row are over 4 s apart. The fix of `hot_row_writers_starve_ddl` missed this case.
- **Likely cause.** `extend_wait` counts a row's holder on another node as an external wait, and the number of holders does not fall within
  `MAX_LOCK_ATTEMPT_TIMEOUT`. The request leaves the queue, and new writers enter.
- **No fix attempted.** A longer timeout would also prolong every cycle through the queue. An exact fix follows the waits across nodes.
- **Test.** `tests/ddl/regressions/test_hot_row_on_two_nodes_starves_ddl.py`.
