# A refused DROP DATABASE restarted its node

- **Found by** a model that tested client histories.
- **Symptom.** A DROP DATABASE whose commit got 53100 or 58030 closed the sessions of every database on its node.
- **Cause.** `dropdb` removes the files before the commit, so a failed commit needed a rebuild of the catalog.
- **Fix.** The node that receives the statement deletes the rows, commits, and then removes the files (`database_drop.rs`). It leaves
  the statements that PostgreSQL refuses or skips to `dropdb`.
- **Cost.** One more local transaction. Other extensions' hooks miss the drop. A backend that is terminated just after the commit leaves
  the files until the node's next start.
- **Test.** `tests/ddl/regressions/test_failed_drop_database_restarts_node.py`.
