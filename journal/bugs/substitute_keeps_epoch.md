# substitute_keeps_epoch

- **Found by:** A model that tested the page servers.
- **Symptom:** After a stall of 2 s during a rebalance, two writers of one row both committed.
- **Cause:** That of [owner_regains_shard](owner_regains_shard.md): the draining owner left the replicas, and returned as a substitute under its old epoch.
- **Fix:** The same.
- **Cost:** The same.
- **Tests:** `tests/log/regressions/test_substitute_keeps_epoch.py`, `a_draining_owner_stays_a_replica_while_every_server_stalls`. With the fix undone, the simulator's scenario `stalled-rebalance` found a lost update in 2 of 8 seeds.
