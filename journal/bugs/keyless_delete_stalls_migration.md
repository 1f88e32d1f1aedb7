# One DELETE in a keyless table stalls a migration

Found by a model that tested the connectors.

- **Symptom.** The worker retried without end if the table exceeded a compute node's `disk_budget`.
- **Cause.** The scan returned every row with its `ctid` to a join, and each such row takes temporary space.
- **Fix.** A hashed subplan compares the rows in the scan's filter. That alone did not help, because the scan creates a row's handle before the
  executor filters it. For this form of filter, the scan now evaluates it first. Other statements that read `ctid` still keep every scanned row.
- **Cost.** A second statement.
- **Tests.** `test_keyless_delete_stalls_migration.py`.
