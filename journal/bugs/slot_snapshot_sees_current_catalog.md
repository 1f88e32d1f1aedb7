# slot_snapshot_sees_current_catalog

- **Found by:** A model that tested the documented caveats.
- **Symptom:** After DDL, `pg_dump --snapshot` of a slot's snapshot exited 0 with the old rows under the new schema.
- **Cause:** The snapshot is only a log position, and a node has only its current catalog rows.
- **Fix:** The slot's creator opens a session on each node, which imports the snapshot before DDL follows and exports it as one of PostgreSQL. An import after DDL uses that local snapshot. The sessions end with the creator's next command, as PostgreSQL's export does. Without one, a query of the catalog after DDL fails with 40001, which was the whole of the first fix, and stored tables stay readable.
- **Cost:** A connection on each node for each such export. A node that was skipped, or DDL between the slot's position and the session's start, still gives 40001.
- **Tests:** `tests/feed/regressions/test_slot_snapshot_sees_current_catalog.py`.
- **No bug:** After DDL, a SERIALIZABLE transaction that has imported the snapshot reads stored tables, and gets 40001 from a query of the catalog. Stock PostgreSQL refuses that import with 0A000, with or without DDL, so nothing fails that works there.
