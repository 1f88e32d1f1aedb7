# cutover_grant_fires_event_trigger

- **Found by:** A model that tested the fixes of migration and the feed.
- **Symptom:** On an idle source with an append-only table and an audit trigger on GRANT, the cutover of a role that is no superuser failed with "a sequence has advanced".
- **Cause:** Since aa215a0d, the cutover runs GRANT and REVOKE to lock such a table, after it has copied the sequences.
- **Fix:** Since PostgreSQL 17, the privilege MAINTAIN makes them unnecessary. If the lock has needed them, the cutover reads the sequences again and copies those that have changed.
- **Cost:** The audit rows of the cutover's own GRANT and REVOKE are only in the source, like those of its DROP PUBLICATION.
- **Tests:** `tests/operations/regressions/test_cutover_grant_fires_event_trigger.py`.
