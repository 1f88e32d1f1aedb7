# shared_advisory_locks_starve_waiter

- **Found by:** A model that tested application frameworks and connectors.
- **Symptom:** An exclusive advisory lock was never granted while shared ones overlapped on another node.
- **Cause:** Advisory locks had the rule of row locks, under which a request that conflicts with no holder passes the waiters.
- **Fix:** Advisory locks have their own table id, in which a shared request queues behind an exclusive one. Such a wait is a soft edge: in a cycle the request overtakes, as in PostgreSQL, and nothing fails.
- **Cost:** One more field in the wait-for edges of protocol version 3. A cycle through such a queue lasts about 1 s.
- **Tests:** `tests/transactions/regressions/test_shared_advisory_locks_starve_waiter.py`, `crates/pageserver/tests/locks.rs`.
