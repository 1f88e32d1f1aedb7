# sudden_load_moves_shards

- **Found by:** A model that compared the documents with each other.
- **Symptom:** 48 clients start to lock 1,000 rows of one shard each. Its page server, with one request thread, gets the verdict `Slow` and loses its locks to the other one, which the same load then saturates.
- **Cause:** A verdict takes 1 s, but `UtilizationMeter` reports only complete windows of 2 s, so the exemption of a busy node begins 2 to 4 s after the load.
- **Wrong guesses:** Long scans do not show it, because they run on blocking threads. Nor did locks that take one request for each row.
- **Proposed fix:** Give the heartbeat's `is_saturated` a sliding window of about 0.5 s. **Open:** The meter counts a pause of a busy thread as work, so a shorter window may exempt a throttled machine, whose shards must move. That needs the faults of `cargo xtask bench-failover` on an idle machine, and was not built.
- **Tests:** `tests/pageserver/regressions/test_sudden_load_moves_shards.py`, expected to fail.
