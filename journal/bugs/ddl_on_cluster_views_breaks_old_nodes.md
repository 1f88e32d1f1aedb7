# DDL on the cluster views broke `pg_dump` on nodes of the previous release

**Symptom.** Before finalization, `GRANT SELECT ON ALL TABLES IN SCHEMA waterline` ran on an upgraded node. On a node of b3081022, and on every node after a rollback,
`pg_dump` then failed with `definition of view "cluster_activity" appears to be empty`, and `DROP OWNED` of the grantee with `cache lookup failed`.
A view on `cluster_activity`, or a table with a column of type `cluster_locks`, could not be read there.

**Mechanism:** diagnosis across nodes.

**Cause.** Each node creates the built-in objects from its own bootstrap script, and only changed rows are replicated. The old node got a `pg_class` row without its columns and rule.

**Fix.** Below cluster version 6, the commit refuses a row that describes or depends on one of the new objects.

**Test.** `tests/upgrade/test_version_6_objects.py` failed before.
