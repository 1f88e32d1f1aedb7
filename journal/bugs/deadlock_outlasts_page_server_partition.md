# deadlock_outlasts_page_server_partition

- **Found by:** A model that tested the core under faults and overload.
- **Symptom:** With only the links between page servers blocked, all 16 sessions of 8 deadlocks still waited after 40 s.
- **Cause:** The detector skipped a peer that did not answer, on the assumption that it would lose its shards. Only heartbeats to the log leader decide that.
- **Fix:** After a failed call, a page server has the log leader fetch that peer's graph. The leader keeps no graph, so each collection still begins after the previous one has ended. It calls only owners of shards. `status` still lists no problem for such a partition.
- **Cost:** One more request in protocol version 3. While a peer is unreachable, a round of detection takes 1 s, or 1.5 s until a silent owner has lost its shards, and the leader opens one connection per round and pair of servers (counted).
- **Test:** `tests/pageserver/regressions/test_deadlock_outlasts_page_server_partition.py`.
