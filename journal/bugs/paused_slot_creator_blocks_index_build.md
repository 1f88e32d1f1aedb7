# paused_slot_creator_blocks_index_build

- **Found by:** A model that tested the fixes of migration and the feed.
- **Symptom:** While the node of a slot's creator was paused, CREATE INDEX CONCURRENTLY waited on the other nodes without end.
- **Cause:** Since c3408fe2, a session on each node holds the slot's snapshot until the creator closes it, and the build waits for older snapshots.
- **Failed:** That session set `PROC_IN_SAFE_IC`, so that no concurrent build waited for it. This caused [reindex_removes_index_from_slot_dump](reindex_removes_index_from_slot_dump.md), which is worse, and was undone.
- **Proposed fix:** End a holder whose creator is on a node that DDL skips.
- **Tests:** `tests/feed/regressions/test_paused_slot_creator_blocks_index_build.py`.
