# detached_block_drops_completed_portal

- **Found by:** Taken from the project's known issues.
- **Symptom:** In a block, an Execute of an unnamed portal that had completed before the last Sync fails with 34000. PostgreSQL returns no rows.
- **Cause:** `has_open_portal` ignores that portal, so the block detaches without it.
- **Open:** No option was built. Counting the portal would keep every block of the extended protocol on its backend. Restoring it needs its row description, formats and command tag in each detached block.
- **Test:** `tests/sessions/regressions/test_detached_block_drops_completed_portal.py`.
