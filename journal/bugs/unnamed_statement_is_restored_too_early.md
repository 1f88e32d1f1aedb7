# unnamed_statement_is_restored_too_early

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested clients and connectors.
- **Symptom:** A batch that runs a prepared `ROLLBACK TO` or `BEGIN ISOLATION LEVEL REPEATABLE READ` and then binds the unnamed statement of an earlier batch fails with 25P02 or 25001; in PostgreSQL both statements succeed. The backend must have lost that statement, through an error or another session's query. No driver was seen to send such a batch.
- **Cause:** `PortableState::restore_unnamed_statement` in `crates/compute/src/session/state.rs` puts the Parse before the whole batch. It therefore runs in the failed block, or takes the transaction's first snapshot before BEGIN sets the isolation level. This is from reading the code, and unconfirmed.
- **Proposed fix:** Restoring a statement must have no effect before the message that uses it. Restore the unnamed statement as an invalidated plan, like a named one.
- **Tests:** `tests/sessions/regressions/test_unnamed_statement_is_restored_too_early.py`, marked as an expected failure.
