# rolled_back_parent_ddl_drops_feed_changes

- **Found by:** A model that tested the connectors.
- **Symptom:** After a rolled-back SET SCHEMA of a partitioned table, the feed had none of 10 later inserts.
- **Cause:** A partition's cached description was not invalidated by changes of its ancestors or types.
- **Fix:** The cache also compares the backend's catalog version, which every relation and type invalidation advances.
- **Cost:** After any DDL a backend describes each written table again. An unchanged description needs no storage request.
- **Tests:** `tests/feed/regressions/test_rolled_back_parent_ddl_drops_feed_changes.py`.
