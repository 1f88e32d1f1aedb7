# A migration fails on hash partitions by an enum

Found by a model that tested public bug reports of similar systems.

- **Symptom.** The report passed, and the copy violated a partition constraint.
- **Cause.** An enum is hashed by its label's OID, which differs in the target.
- **Fix.** The report refuses hash partitioning by a type that contains an enum or an OID type. Routing through the root was not built: snapshots,
  bulk jobs, TRUNCATE and checksums are all by partition.
- **Cost.** Such a table needs `pg_dump`, as before.
- **Tests.** `test_migration_fails_on_enum_hash_partitions.py`.
