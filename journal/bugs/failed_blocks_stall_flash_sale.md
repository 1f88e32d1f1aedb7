# failed_blocks_stall_flash_sale

- **Found by:** A model that tested the system under stress.
- **Symptom:** The interactive flash sale under `pgbench -M prepared`, with more clients than `max_backends`, stops committing: a run of 10 s has not ended after 50 s, and one of 25 s committed about 30 transactions in a minute. It showed with 600 clients on 20 backends and with 2,500 on 150, but not with `-M extended`.
- **Cause:** Inferred from the log and metrics. Row waiters take three quarters of the backends, and evicted blocks keep the rest until their ROLLBACK (112 + 36 of 150). A block then waits on the reserve backend and fails (`crates/compute/src/session/lock_waits.rs`), and keeps that too. The client threads that would send ROLLBACK or COMMIT are blocked in `PQprepare`, which needs the reserve (`acquire_reserve_backend` in `pool/manager.rs`).
- **Fix:** A block that fails with 40001 outside a savepoint leaves its backend. Parse messages have a reserve backend of their own.
- **Failed:** The first change alone. Each Parse still queued behind hundreds of blocks, which each held the one reserve for a second.
- **Cost:** One more backend beyond `max_backends`. In such a failed block, an Execute of an earlier portal gets 34000 instead of 25P02.
- **Tests:** `tests/sessions/regressions/test_failed_blocks_stall_flash_sale.py`. The stall depends on timing, and showed in 4 of 5 runs.
