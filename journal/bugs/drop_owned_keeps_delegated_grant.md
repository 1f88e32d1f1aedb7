# DROP OWNED keeps a delegated grant on another node's temporary table

- **Found by** a model that reviewed 1d96fd0f.
- **Symptom.** The holder of a grant option runs DROP OWNED for its grantee, who can still read the table.
- **Cause.** `temporary_owners::record_change` skips a privilege unless the statement's user has the privileges of the object's owner.
- **Fix.** The other node revokes as the statement's user, so PostgreSQL selects the grantor.
- **Not enough alone.** After `BEGIN; GRANT guest TO manager` that node does not see the membership, and would refuse the user. The request therefore has
  [the user's memberships](drop_owned_selects_wrong_grantor.md).
- **Cost.** No more requests.
- **Test.** `tests/ddl/regressions/test_drop_owned_keeps_delegated_grant.py`.
