# slot_snapshot_needs_no_privilege

- **Found by:** A model that tested privileges.
- **Symptom:** Any role could import `slot-N`, with N from `pg_replication_slots`, and read rows that were deleted before its GRANT.
- **Cause:** The name was only the slot's position, and the import checked no privilege.
- **Fix:** From cluster version 5 the exported name has an HMAC of the position and the database, under a [stored random key](rotation_invalidates_slot_snapshot.md). Only a role with REPLICATION may import a name without a valid one.
- **Cost:** Before the upgrade is finalized, the importer needs REPLICATION.
- **Tests:** `tests/feed/regressions/test_slot_snapshot_needs_no_privilege.py`.
