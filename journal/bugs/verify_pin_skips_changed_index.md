# `verify --pin` passed a damaged index that was later rebuilt or dropped

Taken from the project's own docs.

- **Symptom.** A pin has an index whose entries lack its rows' values. After REINDEX or DROP INDEX, `verify --pin` exits with 0. A cluster that is restored from the pin has the damaged index, and `verify` reports it there.
- **Cause.** A compute node recomputes the entries, and has only the current catalog. The checks of the bucket still cover such an index's files and row keys.
- **Attempt.** A build exited with status 3 for each current index that it could not recompute at the position. It still passed the pin after DROP INDEX, and failed the intact pins of five older tests, after ADD COLUMN or a rename. It was deleted.
- **Wrong guess.** That a PostgreSQL server with the pin's catalog needs a restore. A compute node already builds its catalog from stored rows at one position, and the pin keeps its position readable.
- **Fix.** With a position, `verify` runs a temporary compute node in its own process. It loads the catalog of that position, does not register, and applies nothing later. Its `pg_class` lists the pin's indexes, including primary keys and those of dropped databases, so no list from the manifest is needed. A NULL result there gives status 3.
- **The same mistake.** A function that was replaced after the pin made an intact pin fail, or a damaged one pass. So the temporary node recomputes every index, not only the changed ones.
- **Cost.** One `initdb` and one load of the catalog for each run. The command must reach the log and the page servers, and no longer needs a compute node. Without the log it takes about 30 s to exit with status 3.
- **Test.** `tests/operations/regressions/test_verify_pin_skips_changed_index.py`, which fails on cd63ffc.
