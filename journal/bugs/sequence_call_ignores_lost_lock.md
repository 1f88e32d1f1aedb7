# sequence_call_ignores_lost_lock

- **Found by:** A model that tested the core.
- **Symptom:** After a failover has given a session's advisory lock to another, its CALL or DO that only assigns `nextval` or `setval` to a variable succeeds. `SELECT nextval(...)` gets 40001, as the documentation promises for both.
- **Cause:** PL/pgSQL evaluates a simple expression without the executor, so `record_query` does not run. A sequence call is no scan and no write of the transaction, so `may_rely_on_locks` (`crates/postgres/src/ddl/locks/advisory.rs`) returns false.
- **Proposed fix:** Make `may_rely_on_locks` true after any call of a sequence function in the transaction.
- **Tests:** `tests/transactions/regressions/test_sequence_call_ignores_lost_lock.py`.
