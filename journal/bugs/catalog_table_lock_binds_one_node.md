# LOCK TABLE of a system catalog bound one node

- **Found by** a model that tested the catalog.
- **Symptom.** Two nodes held SHARE ROW EXCLUSIVE on `pg_authid` at once.
- **Cause.** Every lock on a built-in relation stayed local, which suits only maintenance of a node's own copy.
- **Fix.** The locks of LOCK TABLE are sent (`locks/builtin_relations.rs`).
- **Cost.** A transaction that wrote the catalog before the lock and commits under it fails with 40001, on any node.
- **Tests.** `tests/ddl/regressions/test_catalog_table_lock_binds_one_node.py`.
