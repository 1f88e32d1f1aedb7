# A read of the past showed a sequence's later reset

- **Found by** a model that tested operations.
- **Symptom.** A dump of a pin that preceded RESTART IDENTITY or a lower `setval` had a sequence below the ids of its rows.
- **Cause.** Sequences always showed the log's current state.
- **Fix.** If a sequence was set or replaced since, `pg_get_sequence_data` and `pg_sequence_last_value` return its state from the position's manifest, as a restore does. 72000 for these was rejected, because pg_dump reads every sequence of the database. A scan of such a sequence fails with 72000, since it reads a page that all sessions share.
- **Cost.** Such a call waits until the position is tiered.
- **Test.** `tests/ddl/regressions/test_past_read_shows_reset_sequence.py`.
