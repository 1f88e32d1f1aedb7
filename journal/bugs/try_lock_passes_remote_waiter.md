# try_lock_passes_remote_waiter

- **Found by:** A model that tested the core.
- **Symptom:** With a shared holder and an exclusive waiter on one node, `pg_try_advisory_lock_shared` on another returns true. PostgreSQL returns false. Only the order of the queue differs: the granted locks are compatible.
- **Cause:** `call_function` (`crates/postgres/src/ddl/locks/advisory.rs`) waits for PostgreSQL's lock before it requests the one in storage, so the page server's queue lacks that waiter. A waiter whose holder is on another node is in that queue, and the call then returns false.
- **Proposed fix:** Wait in storage first, and take PostgreSQL's lock after the grant, as the `try` functions do. `pg_locks` must still show the waiter. The second queue also causes `local_lock_queue_causes_deadlock`.
- **Open:** That was reasoned about and not built. Every waiter would become a row waiter of the gateway, which evicts those above three quarters of `max_backends` with 40001 even if the queue advances, so contention that works today on one node would fail.
- **Attempt:** An exclusive request held a second key in mode `Increment` during its local wait, on a separate connection, and a shared `try` first probed that key. The test passed. It was not kept, because it is not exact: a shared call that waits still passes the waiter, as does a `try` between the local grant and the request to storage. It also slowed common uses. With 8 clients, a contended `pg_advisory_xact_lock` took 5.3 requests instead of 3.4, and a shared `try` 5 instead of 3. Their rates fell from 352 and 493 to 287 and 311 per second, and from 1,633 and 2,624 to 1,113 and 1,180 (two runs each, a development build on a busy machine).
- **Tests:** `tests/transactions/regressions/test_try_lock_passes_remote_waiter.py`.
