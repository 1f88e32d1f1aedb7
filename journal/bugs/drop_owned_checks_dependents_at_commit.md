# DROP OWNED misjudges the dependents of another node's temporary objects

- **Found by** a model that tested the follow-up fixes of DDL and stored values.
- **Fixed.** `DROP TABLE orders CASCADE; DROP OWNED BY clerk` failed at COMMIT with 2BP01, because the other node applied DROP OWNED before it dropped
  the temporary view on `orders`. That was a regression. The node now first drops the objects that earlier statements cascaded to.
- **Cost.** Catalog lookups for each such object at the commit, not measured. A request has one more field. Nothing stored changes.
- **Fixed later.** RESTRICT was checked only at COMMIT, where no savepoint catches the error. A policy that the statement drops was not
  recorded, so it restricted the drop of a table in its USING clause. The statement now makes a [dry run](dropped_role_keeps_temporary_objects.md)
  of PostgreSQL's deletion, which raises the error and shows which objects are gone.
- **Also fixed, a regression.** `SET ROLE guest; DROP OWNED BY guest` revoked the owner's grant on another node's temporary table. The request now names
  the statement's user, and a grant stays unless that user has the owner's privileges. A membership that the same transaction grants does not count.
- **Test.** `tests/ddl/regressions/test_drop_owned_checks_dependents_at_commit.py`.
