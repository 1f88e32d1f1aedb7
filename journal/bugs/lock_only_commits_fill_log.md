# lock_only_commits_fill_log

- **Found by:** A model that tested the limits.
- **Symptom:** In an outage of the object store, FOR SHARE commits filled every log disk, and nothing recovered.
- **Cause:** Only records with row data were metered.
- **Fix:** Every record that a client can cause has a limit, at 78% or 84% of the budget. Watermarks, the coordinator's records and the records that decide open intents have none.
- **Cost:** Above 78%, a transaction that only locks rows fails with 53100.
- **Tests:** `tests/log/regressions/test_lock_only_commits_fill_log.py`, `the_last_room_is_kept_for_the_records_that_lead_to_a_truncation`.
