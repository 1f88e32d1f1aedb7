# pg_stat_statements stored the literals of a cached statement

- **Mechanism:** Query ids of the statement cache (`session/pool/unprepared/query_id.rs`).
- **Symptom:** With `track_planning`, an entry had the text `SELECT 'secret' ... WHERE id = 3` instead of `$1` and `$2`. It needed a reset or an eviction between a statement's analysis and its next use.
- **Cause:** That use built the generic plan before it repeated the hook after the analysis, so the library's planner hook created the entry.
- **Fix:** `find_substitute` reports the analysis before it plans.
- **Regression:** Yes, from 09e24d23. No release has it.
- **Test:** `test_pg_stat_statements_stores_no_literal` in `tests/sessions/test_shared_plans.py`.
