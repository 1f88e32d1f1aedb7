# duplicate_ignores_updater

- **Found by:** The project's own documents listed it as a difference from PostgreSQL.
- **Symptom:** An INSERT failed with 23505, or did nothing, while a transaction that had updated the row went on to delete it.
- **Cause:** The lock table could not tell an update from FOR UPDATE, for which PostgreSQL does not wait, so the check waited for neither.
- **Fix:** A lock without a write has modes of its own. A duplicate is confirmed with a probe that waits for the other modes, on the key and, for a secondary index, on its row. The program test no longer allows the difference.
- **Rejected:** Waiting for every exclusive lock, which would block where PostgreSQL does not. That remains for a row that an UPDATE has locked and skipped after its recheck, as it did for DELETE.
- **Cost:** An update of a row that was only locked takes one more round trip: after FOR UPDATE, in a conditional upsert, and with a BEFORE UPDATE trigger. A duplicate takes one to three more. Counted. The protocol has four more lock modes.
- **Test:** `tests/indexes/regressions/test_duplicate_ignores_updater.py`, which failed before the fix.
