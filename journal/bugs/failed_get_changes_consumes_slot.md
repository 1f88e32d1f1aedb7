# failed_get_changes_consumes_slot

- **Found by:** A model that tested histories under faults.
- **Symptom:** `pg_logical_slot_get_binary_changes` failed with 58000 or 57014, yet the slot advanced past 100 undelivered inserts.
- **Cause:** The call waited interruptibly for the slot's advance, and raised an error although the record could still commit.
- **Fix:** Once it submits the advance, a call with changes ignores cancellation and returns them. If the outcome is unknown it warns, and the gateway repeats the advance before it releases the slot. 08007 was rejected, because it would discard the rows. Creating, dropping and advancing a slot also ignore a late cancellation, and report an unknown outcome as 08007.
- **Cost:** If the node dies or is fenced before the repeated advance commits, the changes are delivered again, as after a crash of PostgreSQL.
- **Tests:** `tests/feed/regressions/test_failed_get_changes_consumes_slot.py`.
