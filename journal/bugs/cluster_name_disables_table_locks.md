# cluster_name disabled table locks

Found by a model that tested deployment, TLS and configuration.

**Symptom.** With one `cluster_name` in every node's `postgres_settings`, LOCK TABLE did not wait for another node's writer.

**Cause.** That parameter was also the node's identity.

**Fix.** The identity is in `waterline.node_name`. It, the node's address and the gateway's socket follow the operator's lines, so those cannot change them.

**Cost.** None.

**Test.** `tests/ddl/regressions/test_cluster_name_disables_table_locks.py`, which fails on a0916a8.
