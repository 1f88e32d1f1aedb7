# migration_ignores_server_search_path

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** With a `search_path` of the source's server, a generated column was computed with another schema's function, without a warning.
- **Cause:** Only the value of ALTER DATABASE was read, because the command's sessions override the parameter at login.
- **Fix:** The session that reads the settings overrides it by SET, so `reset_val` has the server's value. The owner's own value takes precedence, as in `load`. The report warns of a difference.
- **Cost:** If the migration's role has its own value and may not read the configuration files, the server's is assumed to be the default.
- **Tests:** `tests/operations/regressions/test_migration_ignores_server_search_path.py`.
- **Still open:** [migration_ignores_custom_settings](migration_ignores_custom_settings.md).
