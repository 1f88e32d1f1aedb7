# A snapshot that is lost between two tasks fails a migration

Found by a model that tested the connectors.

- **Symptom.** The phase became `failed` with 42704.
- **Cause.** Only the planning of a copy recognized that error.
- **Fix.** It is transient in the copy's tasks and in `verify` too.
- **Cost.** None.
- **Tests.** `test_lost_snapshot_between_tasks_fails_migration.py`.
