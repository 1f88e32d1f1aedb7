# A migration publishes its own tables, and invalidates a partition's check

Found by a model that reviewed the migration.

- **Symptom.** A publication FOR ALL TABLES had the tables of `waterline_migration`. A partition's valid copy of a NOT VALID check became NOT VALID.
- **Cause.** The tables were ordinary ones. Suspending the parent's check dropped the copy.
- **Fix.** The tables are UNLOGGED, which is durable here and never published. The copy is added again to the empty partition, and the parent's check
  later merges with it.
- **Cost.** None.
- **Tests.** `test_migrate.py`.
