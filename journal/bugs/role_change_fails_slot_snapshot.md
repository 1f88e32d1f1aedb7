# role_change_fails_slot_snapshot

- **Found by:** A model that tested the change feed.
- **Symptom:** After ALTER ROLE or CREATE DATABASE in a slot's database, `pg_dump --snapshot` failed with 40001.
- **Cause:** `has_later_ddl` counted the rows of shared catalogs, which queries under the snapshot may read anyway, and those of extended statistics.
- **Fix:** It ignores both. TRUNCATE and REFRESH MATERIALIZED VIEW still count as DDL, as they change `pg_class` (see `slot_snapshot_sees_current_catalog`).
- **Cost:** None.
- **Tests:** `tests/feed/regressions/test_role_change_fails_slot_snapshot.py`.
