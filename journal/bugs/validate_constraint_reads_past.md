# VALIDATE CONSTRAINT checked the rows of a past position

Found by a model that tested the clients and connectors.

**Symptom.** Under `waterline.read_lsn`, a CHECK or foreign key that current rows violate became valid.

**Cause.** Only DDL that excludes writers read the newest position.

**Fix.** ALTER TABLE, ALTER DOMAIN and CREATE TABLE, which checks a default partition, plan and read as if the setting were empty. Their writes still fail with 25006.

**Cost.** None without the setting.

**Test.** `tests/ddl/regressions/test_validate_constraint_reads_past.py`, which fails on a0916a8.
