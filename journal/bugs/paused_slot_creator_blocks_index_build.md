# paused_slot_creator_blocks_index_build

- **Found by:** A model that tested the fixes of migration and the feed.
- **Symptom:** While the node of a slot's creator was paused, CREATE INDEX CONCURRENTLY waited on the other nodes without end.
- **Cause:** Since c3408fe2, a session on each node holds the slot's snapshot until the creator closes it, and the build waits for older snapshots.
- **Fix:** That session sets `PROC_IN_SAFE_IC`, so no concurrent build waits for it. It reads no table, and an importer could already be older than an index.
- **Cost:** The session itself remains until the creator's node resumes or its connection breaks, and keeps the catalog's dead rows until then.
- **Tests:** `tests/feed/regressions/test_paused_slot_creator_blocks_index_build.py`.
