# ANALYZE on another node hid a temporary child

- **Found by** a model that tested DDL.
- **Symptom.** The parent's query lost the child's rows.
- **Cause.** The other node has no such child, cleared `relhassubclass`, and replicated that row.
- **Fix.** Applying a row never clears the flag, as with the other hints of `pg_class`.
- **Cost.** The flag can stay set needlessly until the node's own ANALYZE.
- **Test.** `tests/ddl/regressions/test_temporary_child_hidden.py`.
