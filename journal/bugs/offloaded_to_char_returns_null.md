# to_char returned NULL for an empty quoted text

- **Found by** a model that reviewed the design.
- **Symptom:** on the query server, `to_char(ordered_at, '""')` returned NULL instead of an empty string.
- **Cause:** it returned NULL for a template without items. PostgreSQL does so only for a template without characters.
- **Fix:** the template's text decides.
- **Cost:** none.
- **Tests:** `tests/analytics/regressions/test_offloaded_to_char_returns_null.py`.
