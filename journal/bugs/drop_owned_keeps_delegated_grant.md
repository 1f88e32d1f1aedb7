# DROP OWNED keeps a delegated grant on another node's temporary table

- **Found by** a model that reviewed 1d96fd0f.
- **Symptom.** The holder of a grant option runs DROP OWNED for its grantee, who can still read the table.
- **Cause.** `temporary_owners::record_change` skips a privilege unless the statement's user has the privileges of the object's owner.
- **Fix.** The other node revokes as the statement's user, so PostgreSQL selects the grantor.
- **Not enough alone.** After `BEGIN; GRANT guest TO manager` that node does not see the membership, and would refuse the user. The request lists the
  roles that the user inherits. If one is invisible, the node revokes as the first of them that owns the object or has a privilege on it.
  That can select another grantor than PostgreSQL when several have one; the privilege then stays, and DROP ROLE fails with 2BP01.
  That open bug has a [test of its own](../decisions/review-of-compute-tests.md#two-limits-that-had-no-test).
- **Cost.** A scan of `pg_authid` for each DROP OWNED or REASSIGN OWNED of a user who is no superuser. No more requests.
- **Test.** `tests/ddl/regressions/test_drop_owned_keeps_delegated_grant.py`.
