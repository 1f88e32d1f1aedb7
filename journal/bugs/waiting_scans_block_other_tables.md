# waiting_scans_block_other_tables

- **Found by:** A model that tested the fixes of memory budgets and snapshots.
- **Symptom:** While 90 sessions wait for the fold of a bulk-loaded table, range scans and reads of many keys of every other table on that compute node wait too, with a `memory_budget` of 512 MiB. In an outage of the object store, 100 cold `IN` lists delay a hot one until they fail. The fix of [concurrent_scans_exceed_memory_budget](concurrent_scans_exceed_memory_budget.md) caused this, and no release has it.
- **Cause:** Requests to page servers held the permits of `crates/client/src/cluster/scan_limits.rs`, which all tables share, across every retry and every wait for the object store.
- **Fix:** No read waits for the reply to another one. A request for small pages returns its permits after 250 ms, whatever delays it. A read of many keys that gets no permit at once requests 64 KiB, for which it needs none. Returning the permits before each retry would not cover a page server that is slow to answer.
- **Cost:** Replies to delayed requests are outside the budget: 128 KiB from each page server for each such scan. When many requests become delayed at once, the scans queued behind them wait 250 ms for each group that the permits admit, which is 42 requests with 512 MiB and three page servers.
- **Tests:** `tests/pageserver/regressions/test_waiting_scans_block_other_tables.py`. A shard without a replica has no test of its own.
