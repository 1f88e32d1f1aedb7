# allow_untested_version_is_ignored

- **Found by:** A model that reviewed the product as an adopter.
- **Symptom:** On PostgreSQL 18.4 a compute node fails with the hint to set `waterline.allow_untested_version`, although it is set.
- **Cause:** The bootstrap backend runs without the operator's settings, and `config check` with one line at a time. Both load the extension. Only the refusal had a test.
- **Fix:** Every generated configuration has the node's value of this parameter.
- **Test:** `test_untested_version_can_be_allowed` in `tests/operations/test_postgres_builds.py`.
