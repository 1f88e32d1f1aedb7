# `verify` stopped at a database that was dropped meanwhile

Found by a model that tested the fixes of analytics and verify.

- **Symptom.** With one compute node, the command exited with 3 and omitted the remaining databases.
- **Cause.** It took the failed connection for a failure of the node.
- **Fix.** After a failure it lists the databases again. If this one was dropped or renamed, it continues with the new list.
- **Cost.** By count, up to three more connection attempts, of 5 s each, before it leaves a node that does not respond.
- **Test.** `tests/operations/regressions/test_verify_stops_at_dropped_database.py`
