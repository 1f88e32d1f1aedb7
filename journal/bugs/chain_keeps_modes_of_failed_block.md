# chain_keeps_modes_of_failed_block

- **Found by:** A model that tested the core.
- **Symptom:** After `BEGIN READ ONLY`, an error, and `ROLLBACK AND CHAIN` or `COMMIT AND CHAIN`, a write gets 25006, and PostgreSQL 18 runs it. With `default_transaction_read_only = on` and `BEGIN READ WRITE` it is the reverse. Both keep the mode if the error was inside a savepoint.
- **Cause:** PostgreSQL sets the modes of BEGIN as parameters, which the abort resets before AND CHAIN saves them. `begin_block` (`crates/postgres/src/session/pool/begin.rs`) assigned `XactReadOnly` and the others directly, so the abort left them. Keeping the modes is the purpose of AND CHAIN, so PostgreSQL's result may be unintended.
- **Fix:** `begin_block` sets the modes with `set_config_option`, as BEGIN does. A detached block also keeps the modes that an abort restores, since those of AND CHAIN survive it in PostgreSQL.
- **Cost:** Three lookups of a parameter when a block detaches, and one assignment for each mode that is not the default when it resumes. Not measured.
- **Tests:** `tests/sessions/regressions/test_chain_keeps_modes_of_failed_block.py`.
