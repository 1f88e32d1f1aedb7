# owner_regains_shard

- **Found by:** A model that tested the log.
- **Symptom:** After a partition of 33 s two writers of one row both committed, and a balance was 1 instead of 101.
- **Cause:** The coordinator removed a silent owner from the replicas but kept it as the owner, so the epoch went on. The server dropped its locks when it replayed that record, and granted under the same epoch when the shard returned.
- **Fix:** An owner stays a replica until another server takes over. The lock table also refuses an epoch whose locks it has dropped.
- **Cost:** A silent owner without a successor stays in the layout.
- **Tests:** `tests/pageserver/regressions/test_owner_regains_shard.py`, `a_silent_owner_without_a_successor_stays_a_replica`, `no_lock_is_granted_under_an_epoch_whose_locks_were_dropped`. With the fix undone, the simulator's scenario `long-outage` found a lost update in 5 of 8 seeds.
