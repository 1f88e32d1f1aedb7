# DROP OWNED selects the wrong grantor on another node's temporary table

- **Symptom.** With an uncommitted membership, DROP OWNED keeps a privilege that PostgreSQL revokes, or revokes another one.
- **Cause.** The other node does not see the membership, and revoked as the first inherited role with any privilege on the table.
- **Rejected.** Copying PostgreSQL's rule, the role with the most grant options. PostgreSQL applies it to each column separately and breaks
  ties in breadth-first order, so no one revoker gives its result. An uncommitted REVOKE of a membership would also have stayed wrong.
- **Fix.** The request has the user's graph of memberships. The other node inserts the missing rows of `pg_auth_members`, deletes the extra
  ones, lets PostgreSQL revoke, and restores the rows in the same transaction.
- **Cost.** Two index scans for each inherited role and temporary object, for a user who is no superuser. No more requests.
- **Test.** `tests/ddl/regressions/test_drop_owned_selects_wrong_grantor.py`.
