# try_lock_passes_remote_waiter

- **Found by:** A model that tested the core.
- **Symptom:** With a shared holder and an exclusive waiter on one node, `pg_try_advisory_lock_shared` on another returns true. PostgreSQL returns false. Only the order of the queue differs: the granted locks are compatible.
- **Cause:** `call_function` (`crates/postgres/src/ddl/locks/advisory.rs`) waits for PostgreSQL's lock before it requests the one in storage, so the page server's queue lacks that waiter. A waiter whose holder is on another node is in that queue, and the call then returns false.
- **Proposed fix:** Wait in storage first, and take PostgreSQL's lock after the grant, as the `try` functions do. `pg_locks` must still show the waiter. The second queue also causes `local_lock_queue_causes_deadlock`.
- **Open:** That was reasoned about and not built. Every waiter would become a row waiter of the gateway, which evicts those above three quarters of `max_backends` with 40001 even if the queue advances, so contention that works today on one node would fail. Announcing a local waiter by a second key in storage would add two requests to each shared `try`, and would not order the calls that wait.
- **Tests:** `tests/transactions/regressions/test_try_lock_passes_remote_waiter.py`.
