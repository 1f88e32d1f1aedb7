# timeout_after_flush_hangs_query

- **Found by:** A model that tested clients and connectors.
- **Symptom:** If `statement_timeout` expired after asyncpg's `prepare()`, the next simple query got 57014 and no ReadyForQuery.
- **Cause:** The fix of `pipeline_stale_read` puts a Flush before new input. PostgreSQL raised the timeout at that extended message, and so skipped all input until a Sync.
- **Fix:** Before a Query or FunctionCall that follows extended messages, the gateway sets a flag in the mailbox instead. The statement's first hook then drops the read position, and checks the lease as a dedicated backend does. Holding off the timeout until after the Flush was rejected: the backend cannot know that the next message is the gateway's.
- **Cost:** Without a lease, such a query gets 58000 for an unknown name at once, instead of waiting for the renewal.
- **Test:** `tests/sessions/regressions/test_timeout_after_flush_hangs_query.py`.
