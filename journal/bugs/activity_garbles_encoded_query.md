# activity_garbles_encoded_query

- **Status:** Open. No fix was tried.
- **Found by:** A model that tested clients and connectors.
- **Symptom:** After a LATIN1 session has run `SELECT 'Müller'`, another LATIN1 session's read of `pg_stat_activity.query` fails with 22P05, and a UTF8 one sees U+FFFD instead of `ü`.
- **Cause:** `Session::begin_statement` in `crates/compute/src/frontend/session.rs` stores the client's bytes, and `to_text` in `crates/postgres/src/session/activity.rs` decodes them as UTF-8 with replacement characters, which no single-byte encoding has. This is from reading the code, and unconfirmed.
- **Proposed fix:** Store the encoding with the text, and convert from it in `build_detached_row`.
- **Tests:** `tests/sessions/regressions/test_activity_garbles_encoded_query.py`, marked as an expected failure.
