# A replaced function lost its dependency lock

- **Found by** a model that tested the catalog.
- **Symptom.** DROP FUNCTION committed beside another node's new trigger, and each INSERT failed with XX000.
- **Cause.** PostgreSQL reports OR REPLACE as a creation, and locks on created objects stay local.
- **Fix.** An object counts as created only if the transaction has written every version of its row.
- **Cost.** One index lookup for each created object.
- **Tests.** `tests/ddl/regressions/test_replaced_function_loses_dependency_lock.py`.
