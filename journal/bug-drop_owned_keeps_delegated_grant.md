# DROP OWNED keeps a delegated grant on another node's temporary table (open)

- **Found by** a model that reviewed 1d96fd0f.
- **Symptom.** The holder of a grant option runs DROP OWNED for its grantee, who can still read the table.
- **Cause.** `temporary_owners::record_change` skips a privilege unless the statement's user has the privileges of the object's owner.
- **No fix attempted.** The commit revokes as the owner, and would have to revoke as the statement's user.
- **Test.** `tests/regressions/test_drop_owned_keeps_delegated_grant.py`.
