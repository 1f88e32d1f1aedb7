# Functions acted on one node's own WAL

- **Found by** a model that compared the docs with the running product.
- **Symptom.** `pg_create_restore_point`, `pg_backup_start`, `pg_backup_stop` and `pg_logical_emit_message` succeeded, although nothing can restore or consume their results.
- **Cause.** A compute node's WAL holds only its copy of the catalog, and is discarded at each start.
- **Fix.** 33 entries of the built-in function table, and the extension `pg_walinspect`, raise 0A000. They include the three `pg_current_wal_*` functions, whose position does not
  cover a commit, and the slot functions, which already failed but advised changing settings.
- **Unchanged.** Functions that describe the node's files and counters, compute with their arguments, or fail on any primary. Monitoring tools read the empty views of slots and senders.
- **Rejected.** Returning the log's position from `pg_current_wal_lsn`. Callers subtract two results to get bytes, or pass one to `pg_walfile_name`.
- **Cost.** A monitoring query that calls `pg_current_wal_lsn()` outside those views now fails.
- **Test.** `tests/sessions/regressions/test_function_of_private_wal_is_refused.py` calls every function with such a name, so one that PostgreSQL adds later fails it.
