# rule_fails_after_primary_key_change

- **Found by:** A model that tested the executor's rule actions.
- **Symptom:** Two actions updated a row whose primary key a concurrent transaction had changed. The second failed with 27000.
- **Cause:** It followed the move to a version that the first had replaced, and reported that as a change by a trigger.
- **Fix:** `lock_newest_version` goes on through the writes of earlier commands, as PostgreSQL follows a chain of versions.
- **Cost:** None.
- **Test:** `tests/transactions/regressions/test_rule_fails_after_primary_key_change.py`.
