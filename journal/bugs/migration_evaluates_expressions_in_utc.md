# A migration computes index keys and generated columns in UTC

Found by a model that tested the design.

- **Symptom.** In a database of another time zone, an index on a wrapper of `timestamptz::date` found 1 of 3 rows.
- **Cause.** The settings that give values one text form also applied to users' expressions.
- **Fix.** Each writing transaction has the source's settings, its `search_path` among them. The target database gets the source's time zone and text
  search configuration, since its sessions must compute the same keys. `verify` recomputes expression and partial indexes.
- **Cost.** A round trip for each table of a batch. `verify` reads those indexes.
- **Tests.** `test_migration_evaluates_expressions_in_utc.py`, and `test_migrate_values.py`.
