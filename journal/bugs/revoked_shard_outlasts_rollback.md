# revoked_shard_outlasts_rollback

- **Found by:** The simulator, with seed 1 of the scenario `long-outage`, after a change of the writes' timing.
- **Symptom:** After a rollback, a lock owner still counted a shard as busy, which delays its planned move until the slot's next transaction. No row stayed locked.
- **Cause:** The owner remembered the shards of revoked provisional locks until the transaction's end. After a release of those requests the client forgets the shard, so its rollback did not reach that owner.
- **Fix:** A release also removes the revocations of its request numbers.
- **Cost:** None measured.
- **Tests:** `locks_stay_exclusive_across_outages_and_moves_of_page_servers` in `sim/tests/simulation.rs`, which found it by timing alone.
