# chain_keeps_modes_of_failed_block

- **Found by:** A model that tested the core.
- **Symptom:** After `BEGIN READ ONLY`, an error, and `ROLLBACK AND CHAIN` or `COMMIT AND CHAIN`, a write gets 25006, and PostgreSQL 18 runs it. With `default_transaction_read_only = on` and `BEGIN READ WRITE` it is the reverse. Both keep the mode if the error was inside a savepoint.
- **Cause:** PostgreSQL sets the modes of BEGIN as parameters, which the abort resets before AND CHAIN saves them. `begin_block` (`crates/postgres/src/session/pool/begin.rs`) assigns `XactReadOnly` and the others directly, so the abort leaves them. Keeping the modes is the purpose of AND CHAIN, so PostgreSQL's result may be unintended.
- **Proposed fix:** Set the modes that differ from the defaults with `set_config_option`, as BEGIN does.
- **Tests:** `tests/sessions/regressions/test_chain_keeps_modes_of_failed_block.py`.
