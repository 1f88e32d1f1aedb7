# DROP OWNED waits for a remote temporary table

Found by a model that fixed `drop_misjudges_remote_temporary_objects`.

**Symptom.** DROP OWNED waits for a reader on another node, although it only revokes a privilege. PostgreSQL does not.

**Cause.** Since 46a78b8 the statement reaches other nodes' temporary objects, and locks each table that it will change at its commit. Without the lock, that commit could
fail on a concurrent change of the table.

**Fix.** An object on which it only revokes is locked in SHARE UPDATE EXCLUSIVE mode, which excludes DDL and no query.

**Cost.** A concurrent GRANT on that object fails the commit with 40001. The statement still waits for an open transaction that has run DDL, ANALYZE or a strong LOCK TABLE on it.

**Test.** `tests/ddl/regressions/test_drop_owned_waits_for_temporary_table.py`.
