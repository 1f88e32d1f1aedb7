# DROP OWNED misjudges the dependents of another node's temporary objects (partly fixed)

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Fixed.** `DROP TABLE orders CASCADE; DROP OWNED BY clerk` failed at COMMIT with 2BP01, because the other node applied DROP OWNED before it dropped
  the temporary view on `orders`. That was a regression. The node now first drops the objects that earlier statements cascaded to.
- **Cost.** Catalog lookups for each such object at the commit, not measured. No format or protocol change.
- **Open, no fix attempted.** RESTRICT is checked only at COMMIT, where no savepoint catches the error. A policy that the statement drops is not
  recorded, so it restricts the drop of a table in its USING clause. Both need a dry run of PostgreSQL's deletion at the statement.
- **Related, seen once by the finder, no test.** `SET ROLE guest; DROP OWNED BY guest` revokes the owner's grant on another node's temporary table, which
  PostgreSQL and an earlier build keep. The other node does not revoke as the statement's user. Changing only that would let a following DROP ROLE leave
  a dangling grant, because `list_dependents` assumes that the grant is revoked (`dropped_role_keeps_temporary_objects`).
- **Test.** `tests/regressions/test_drop_owned_checks_dependents_at_commit.py`.
