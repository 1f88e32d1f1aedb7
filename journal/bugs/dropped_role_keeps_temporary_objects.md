# A dropped role remains the owner or a grantee of another node's temporary table

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Symptom.** DROP ROLE after DROP OWNED or REASSIGN OWNED commits and leaves the reference. a0916a8 does so too.
- **Causes.** `list_dependents` assumes that DROP OWNED also revokes another grantor's privilege. A change behind one whose new owner the
  transaction creates is applied late or never. Nothing locks the new owner against a concurrent DROP ROLE.
- **Fix.** The prediction of a statement's effect is replaced by a dry run: the other node applies the pending changes in a subtransaction, reads
  `pg_shdepend` and rolls back. A new owner that the transaction has created gets a placeholder row in `pg_authid` while the changes are applied,
  so they keep their order. REASSIGN OWNED locks its new owner. A node that missed DROP ROLE
  [terminates the sessions that refer to the role](paused_node_skips_temporary_alter_checks.md).
- **Rejected.** Keeping the changes in a savepoint for each statement. Rolling one back would release the locks of later requests that the sender still holds.
- **Cost.** Counted from the code: up to three dry runs for a DROP OWNED or REASSIGN OWNED and one for a DROP ROLE, only on a node with affected objects.
  Each repeats the transaction's earlier changes of temporary objects. No more requests.
- **Test.** `tests/ddl/regressions/test_dropped_role_keeps_temporary_objects.py`.
