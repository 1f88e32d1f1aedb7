# debug_notices_reach_other_session

- **Found by:** A model that tested the core.
- **Symptom:** After `SET client_min_messages = debug5`, the next session on that backend gets notices such as "StartTransaction(1)" and "sinval catchup complete". None that was seen had a statement, a row or a setting of the first session. The level in a login's options did not have this effect.
- **Cause:** `apply_settings` (`crates/postgres/src/session/pool/settings.rs`) resets `client_encoding` in a transaction while the previous level is in effect. A parked backend keeps that level too, and the notices from its processing of invalidations reach its next client. The test covers the first path.
- **Fix:** A pooled backend drops notices, and their flushes, from the end of a batch until it has taken on the next session's state.
- **Cost:** A session with a debug level misses the notices of a deferred BEGIN, and those between its batches.
- **Tests:** `tests/sessions/regressions/test_debug_notices_reach_other_session.py`.
