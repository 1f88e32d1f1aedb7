# DDL outlasted `statement_timeout` while the page servers were down

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** ALTER TABLE ended after 32 s under a timeout of 1 s. The fix of `bugs/cascade_cross_node_deadlock.md` caused this.
- **Cause.** The rollback of the statement's subtransaction waited for the release of its locks.
- **Fix.** That of `bugs/savepoint_outlasts_statement_timeout.md`.
- **Cost.** Such a statement can still end 1 s late.
- **Test.** `tests/ddl/regressions/test_ddl_outlasts_statement_timeout.py`.
