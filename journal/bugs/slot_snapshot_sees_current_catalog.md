# slot_snapshot_sees_current_catalog

- **Found by:** A model that tested the documented caveats.
- **Symptom:** After DDL, `pg_dump --snapshot` of a slot's snapshot exited 0 with the old rows under the new schema.
- **Cause:** The snapshot is only a log position, and a node has only its current catalog rows.
- **Fix:** If DDL of the database has committed between the position and the import, a query of its catalog tables fails with 40001. Stored tables stay readable. The old schema is **open**: PostgreSQL's own export needs a transaction that outlasts the command, and would serve only the exporting node. It was not built.
- **Cost:** A consumer that reads the schema after such DDL needs a new slot, even if the DDL concerned another table.
- **Tests:** `tests/feed/regressions/test_slot_snapshot_sees_current_catalog.py`.
