# sequence_call_ignores_lost_lock

- **Found by:** A model that tested the core.
- **Symptom:** After a failover has given a session's advisory lock to another, its CALL or DO that only assigns `nextval` or `setval` to a variable succeeds. `SELECT nextval(...)` gets 40001, as the documentation promises for both.
- **Cause:** PL/pgSQL evaluates a simple expression without the executor, so `record_query` does not run. A sequence call is no scan and no write of the transaction, so `may_rely_on_locks` (`crates/postgres/src/ddl/locks/advisory.rs`) returns false.
- **Fix:** `nextval`, `setval`, `pg_sequence_last_value` and `pg_get_sequence_data` make `may_rely_on_locks` true, as does a non-transactional `pg_logical_emit_message`, which had the same gap. `currval` and `lastval` read only the session's state.
- **Cost:** One more request for such a transaction under an advisory lock.
- **Tests:** `tests/transactions/regressions/test_sequence_call_ignores_lost_lock.py`.
