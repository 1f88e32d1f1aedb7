# cutover_keeps_time_zone_of_start

- **Found by:** A model that changed settings between `start` and `cutover`.
- **Mechanism:** Migration of database settings
- **Symptom:** After `ALTER DATABASE ... SET timezone` in the source during a migration, the target's sessions have the earlier zone, without a warning.
- **Cause:** `start` gives the target that setting and three others. The cutover took them for the target's own values, which it keeps.
- **Fix:** A value that equals the one in the plan is replaced. One that the source resets stays, as the guide says.
- **Test:** `test_cutover_replaces_time_zone_of_start` in `tests/operations/regressions/test_migration_drops_database_rules.py`.
