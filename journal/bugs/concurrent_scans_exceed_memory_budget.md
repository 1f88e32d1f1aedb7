# concurrent_scans_exceed_memory_budget

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the system under stress.
- **Symptom:** 200 sessions that each scan half of a hot 40 MB table take the compute node's process to 1,380 MiB and each page server to about 1,000 MiB, with a `memory_budget` of 512 MiB; 300 scans reached 3,245 and 1,394 MiB.
- **Cause:** `RangeScan::read_batch` in `crates/client/src/cluster/range_scan.rs` asks for its permit only after `merge_batch`, so only idle scans are budgeted. A running one fetches up to 4 MiB from every page server. `get_changes` in `crates/pageserver/src/reads.rs` builds and queues those replies without reserving memory. A scan without a permit then discards the rest of each page and fetches it again, which also slows it: 300 scans took 54 s each, and 100 took 8 s. This is from reading the code, and unconfirmed.
- **Proposed fix:** Reserve a request's bytes before sending it, and a reply's before building it; further ones wait. A scan without a permit requests one batch.
- **Tests:** `tests/pageserver/regressions/test_concurrent_scans_exceed_memory_budget.py`, marked as an expected failure. It uses only 64 sessions, to limit its own memory use.
