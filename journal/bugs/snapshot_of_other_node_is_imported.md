# Another node's snapshot identifier imported an unrelated snapshot

Found by a model that tested the fixes of access control.

**Symptom.** An importer on the wrong node silently got the rows of a local export with the same identifier.

**Cause.** A regression of 976ef52, which made the identifier PostgreSQL's own. Those repeat on every node.

**Fix.** The identifier has the log position again, and the import compares it with the one in the file. Equal identifiers then mean equal rows.

**Cost.** None.

**Test.** `tests/transactions/regressions/test_snapshot_of_other_node_is_imported.py`, which fails on c478bc1.
