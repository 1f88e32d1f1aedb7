# activity_garbles_encoded_query

- **Found by:** A model that tested clients and connectors.
- **Symptom:** After a LATIN1 session has run `SELECT 'Müller'`, another LATIN1 session's read of `pg_stat_activity.query` fails with 22P05, and a UTF8 one sees U+FFFD instead of `ü`.
- **Cause:** `Session::begin_statement` in `crates/compute/src/frontend/session.rs` stores the client's bytes, and `to_text` in `crates/postgres/src/session/activity.rs` decodes them as UTF-8 with replacement characters, which no single-byte encoding has.
- **Fix:** The gateway stores the session's encoding, and whether the text came from a backend. `convert_query` converts it, up to the first invalid character.
- **Cost:** None measured.
- **Tests:** `tests/sessions/regressions/test_activity_garbles_encoded_query.py`.
