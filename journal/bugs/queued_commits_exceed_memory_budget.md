# queued_commits_exceed_memory_budget

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested the system under stress.
- **Symptom:** While the log slows writes, 250 concurrent commits of 4.5 MB take a compute node's own process, without PostgreSQL, to 1,959 MiB with a `memory_budget` of 512 MiB.
- **Cause:** `write_intent` in `crates/client/src/channel/background.rs` lets each transaction keep `MAX_UNCONFIRMED_INTENTS` records of 1 MiB, plus the one that waits and their encoded copies. Nothing bounds the sum, and admission does not count such transactions after 500 ms. This is from reading the code, and unconfirmed.
- **Proposed fix:** Bound the bytes of all unconfirmed records of a gateway by a share of its budget, and take a backend's next intent only once there is room. Bound the leader's queue by bytes.
- **Tests:** `tests/log/regressions/test_queued_commits_exceed_memory_budget.py`, marked as an expected failure. It uses only 80 sessions, to limit its own memory use.
