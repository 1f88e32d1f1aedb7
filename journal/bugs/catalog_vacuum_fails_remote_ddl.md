# VACUUM FULL of a system catalog failed another node's DDL

- **Found in** the project's own documentation.
- **Symptom.** Beside a loop of `VACUUM FULL pg_class`, 11 of 36 DDL transactions of another node failed with 40001.
- **Cause.** The table into which the catalog is rewritten has a user OID, so its rows made the transaction append a history entry. It
  waited for the head of the history while it held the catalog's lock, which the head's holder needed to apply its own entry.
- **Fix.** That table is a local object. The same run then had 158 transactions and no failure.
- **Cost.** None by count.
- **Test.** `tests/ddl/regressions/test_catalog_vacuum_fails_remote_ddl.py`.
