# catalog_lock_gets_nodes_skipped

- **Found by:** A model that tested the catalog.
- **Symptom:** During `LOCK TABLE pg_authid`, DDL skipped a healthy node after 3 s, and that node's transactions failed with 40001.
- **Cause:** The lock binds every node, so it delayed the login of the DDL's session there.
- **Fix:** The DDL's own node holds that lock too. After a timeout, the DDL waits for each exclusively locked catalog and connects again. A lock that only the other node holds, such as that of VACUUM FULL of a catalog, is not covered.
- **Cost:** One listing of the lock table for each session that DDL begins on another node.
- **Tests:** `tests/ddl/regressions/test_catalog_lock_gets_nodes_skipped.py`.
