# A failed wait for a type's lock crashed the node

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** A lock timeout in an index build aborted the backend.
- **Cause.** `lock_stored_types` left the resource owner replaced after an error, so closing an index during the unwinding raised a second one.
- **Fix.** A guard restores the owner, in all three places that replace it for a lock.
- **Cost.** None.
- **Test.** `tests/ddl/regressions/test_type_lock_error_crashes_node.py`.
