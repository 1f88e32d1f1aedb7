# `verify --pin` passes a damaged index that was later rebuilt or dropped (open)

Taken from the project's own docs.

- **Symptom.** A pin has an index whose entries lack its rows' values. After REINDEX or DROP INDEX, `verify --pin` exits with 0. A cluster that is restored from the pin has the damaged index, and `verify` reports it there.
- **Cause.** A compute node recomputes the entries, and has only the current catalog. The checks of the bucket still cover such an index's files and row keys.
- **Attempt.** A build exited with status 3 for each current index that it could not recompute at the position. It still passed the pin after DROP INDEX, and failed the intact pins of five older tests, after ADD COLUMN or a rename. It was deleted. Recomputing such an index needs a PostgreSQL server with the pin's catalog, which is a restore.
- **Test.** `tests/regressions/test_verify_pin_skips_changed_index.py`
