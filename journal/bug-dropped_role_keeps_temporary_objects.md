# A dropped role remains the owner or a grantee of another node's temporary table (open)

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Symptom.** DROP ROLE after DROP OWNED or REASSIGN OWNED commits and leaves the reference. a0916a8 does so too.
- **Likely causes.** `list_dependents` assumes that DROP OWNED also revokes another grantor's privilege. A change behind one whose new owner the
  transaction creates is applied late or never. Nothing locks the new owner against a concurrent DROP ROLE.
- **No fix attempted.** The other node predicts the statement's effect and applies it at the commit. An exact fix applies it at the statement, in a
  subtransaction, which needs the transaction's uncommitted roles there.
- **Test.** `tests/regressions/test_dropped_role_keeps_temporary_objects.py`.
