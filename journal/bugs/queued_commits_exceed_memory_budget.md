# queued_commits_exceed_memory_budget

- **Found by:** A model that tested the system under stress.
- **Symptom:** While the log slows writes, 250 concurrent commits of 4.5 MB take a compute node's own process, without PostgreSQL, to 1,959 MiB with a `memory_budget` of 512 MiB.
- **Cause:** `write_intent` in `crates/client/src/channel/background.rs` lets each transaction keep `MAX_UNCONFIRMED_INTENTS` records of 1 MiB, plus the one that waits and their encoded copies. Nothing bounds the sum, and admission does not count such transactions after 500 ms.
- **Fix:** A backend reserves a record of over 128 KiB from the gateway before it sends it, and the submission holds the reservation until the log answers (`channel/write_memory.rs`). A reservation that no submission takes expires after 2 s, so a commit that waits for a lock cannot block the lock's holder. Transactions with intents go first. A file transfer waits for its encoder before it sends rows. The log's request queue is bounded in bytes.
- **Cost:** One more request to the gateway for each large record, and the second intent waits for the first one's confirmation.
- **Commits that wait for locks** were suspected to stay in the gateway's memory without a reservation. They did not show: 400 sessions whose inserts of 1 MB waited for one transaction took a compute node to at most 177 MiB, and to 241 once they all committed, with a budget of 256. That held for a single statement, a DO block, a message of several statements and 500 narrow rows. A change that ran the checks before the commit's request changed no peak, and was dropped.
- **Ten times the input:** 250 commits of 45 MB all got 53100 within 16 s, which names the log's disk budget. The compute node peaked at 277 MiB and the log nodes at 202. With 2,500 sessions of 4.5 MB, the log nodes peaked at 252, but the compute node at 804 and the compactor at 638: see [many_backends_exceed_memory_budget](many_backends_exceed_memory_budget.md).
- **Tests:** `tests/log/regressions/test_queued_commits_exceed_memory_budget.py`.
