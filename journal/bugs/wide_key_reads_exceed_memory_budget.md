# wide_key_reads_exceed_memory_budget

- **Found by:** A model that tested the gaps of recent fixes.
- **Symptom:** 128 sessions each read the same 16 rows of 1 MB with `id = ANY (...)`. The only page server reached 3,772 MiB with a `memory_budget` of 512 MiB, and 85 statements failed with 58000, "no page server answered within 30s: connection closed". The page server did not restart. With FOR SHARE it reached 3,900 MiB, and 72 failed. 64 sessions that read 256 rows of 128 kB stayed within the budget. All runs used a development build on a loaded machine.
- **Cause:** A reply was limited to 16 MiB, but nothing limited their sum. 64 threads built them, and each went into its connection's queue however long that was. The client's probes waited in that queue, so it closed the connection and sent every request again.
- **Fix:** Reads, lock replies and scans reserve each row before they copy it, from one budget (`crates/pageserver/src/reply_memory.rs`). A request that lacks memory discards what it has, waits and restarts, so no holder waits for another. Cold reads reserve by their row group's average, from a second budget, so that an outage of the object store delays no hot read. The reservation lasts until the queue has drained, for at most a second, so a paused compute node cannot hold it.
- **Cost:** A reply of over 64 KiB takes permits, and may be read more than once under contention. Smaller ones take none.
- **Measured** peaks in MiB with budgets of 512, on a development build and a loaded machine:

  | Load | Page server | Compute node |
  |---|---|---|
  | 128 sessions read 16 rows of 1 MB | 124 | 288 |
  | The same with FOR SHARE | 153 | 363 |
  | The same, cold, among 256 rows | 221 | 260 |
  | 32 sessions scan 64 such rows with FOR SHARE | 152 | 216 |
  | 64 sessions update 16 such rows each | 126 | 256 |
  | 32 sessions read one row of 32 MB | 202 | 391 |

- **The compute node** then reached 798 MiB with 640 sessions, because replies arrived faster than backends consumed them. While such replies exceed 1/16 of its budget, it now pauses after each large frame from a page server (`transport/reply_backlog.rs`), and peaked at 433. A reservation before the request was rejected: it would be held during a lock wait, or while a page server delays the read. The pause ends at a rate of 64 MiB/s for each connection, so that probes succeed. Small replies on that connection wait too. That run completed 219 reads in a minute instead of 542, under a different load of the machine.
- **Not covered:** The compute node's limit is exceeded if backends consume less than that rate. A scan decodes a page before it reserves the page's row.
- **Tests:** `tests/pageserver/regressions/test_wide_key_reads_exceed_memory_budget.py`: hot, with FOR SHARE, and cold. With `--full-size`, also 640 sessions.
