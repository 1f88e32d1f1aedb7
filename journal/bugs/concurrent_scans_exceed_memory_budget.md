# concurrent_scans_exceed_memory_budget

- **Found by:** A model that tested the system under stress.
- **Symptom:** 200 sessions that each scan half of a hot 40 MB table take the compute node's process to 1,380 MiB and each page server to about 1,000 MiB, with a `memory_budget` of 512 MiB; 300 scans reached 3,245 and 1,394 MiB.
- **Cause:** `RangeScan::read_batch` in `crates/client/src/cluster/range_scan.rs` asks for its permit only after `merge_batch`, so only idle scans are budgeted. A running one fetches up to 4 MiB from every page server. `get_changes` in `crates/pageserver/src/reads.rs` builds and queues those replies without reserving memory. A scan without a permit then discards the rest of each page and fetches it again, which also slows it: 300 scans took 54 s each, and 100 took 8 s.
- **Fix:** A request's row count also limits its reply's bytes, which changes no message. A scan takes its permit for buffers before it requests a large page. Without one it waits for a permit for each small page or batch of column files, and holds that only while it waits for storage (`cluster/scan_limits.rs`). Reads of many keys had the same fault: 200 index scans took a compute node to 1,271 MiB. They now take permits too, and fewer keys if the table's rows are large. A page server shortens its replies while many are being built or queued.
- **Cost:** Pages of wide rows are 1 MiB instead of 4 MiB. Scans beyond the budget queue.
- **Ten times the input:** 2,000 sessions for 90 s. 925 got 40001, which names `max_queue_wait_ms`. Page servers peaked at 124 MiB, but the compute node at 582 of 512: see [many_backends_exceed_memory_budget](many_backends_exceed_memory_budget.md).
- **Tests:** `tests/pageserver/regressions/test_concurrent_scans_exceed_memory_budget.py`, hot and cold, beside idle cursors.
- **Wide rows and lock replies:** see [wide_key_reads_exceed_memory_budget](wide_key_reads_exceed_memory_budget.md).
