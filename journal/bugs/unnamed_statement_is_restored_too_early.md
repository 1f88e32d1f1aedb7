# unnamed_statement_is_restored_too_early

- **Found by:** A model that tested clients and connectors.
- **Symptom:** A batch that runs a prepared `ROLLBACK TO` or `BEGIN ISOLATION LEVEL REPEATABLE READ` and then binds the unnamed statement of an earlier batch fails with 25P02 or 25001; in PostgreSQL both statements succeed. The backend must have lost that statement, through an error or another session's query. No driver was seen to send such a batch.
- **Cause:** `PortableState::restore_unnamed_statement` in `crates/compute/src/session/state.rs` puts the Parse before the whole batch. It therefore runs in the failed block, or takes the transaction's first snapshot before BEGIN sets the isolation level.
- **Fix:** The prefix parses an empty statement, whose plan the backend replaces with an invalidated one of the session's statement. PostgreSQL analyzes that at its first use.
- **Cost:** A restored unnamed statement does not use the statement cache.
- **Tests:** `tests/sessions/regressions/test_unnamed_statement_is_restored_too_early.py`.
