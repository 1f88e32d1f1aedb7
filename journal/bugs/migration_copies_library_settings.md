# migration_copies_library_settings

- **Found by:** A model that tested the copy of a database's settings.
- **Mechanism:** Migration of database settings
- **Symptom:** The cutover succeeds and drops the slot, but the target is unusable. With the source's `dynamic_library_path`, a read of a table fails with `could not access file "libwaterline"`. With a library in `session_preload_libraries` that the target lacks, every login fails.
- **Cause:** The report relied on ALTER DATABASE to reject a value, which checks neither paths nor libraries.
- **Fix:** `dynamic_library_path` and `extension_control_path` are omitted. The report and the cutover LOAD each preloaded library. Any role can set `local_preload_libraries`, so an unprivileged role loads those.
- **Tests:** `test_library_path_is_not_copied` and `test_missing_library_is_refused` in `tests/operations/regressions/test_migration_drops_database_rules.py`.
