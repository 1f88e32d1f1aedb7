# stale_owner_setting_fails_load

- **Found by:** A model that tested the fixes of migrate and load.
- **Symptom:** `load` refused a valid file if a setting of the table's owner named a dropped text search configuration or tablespace.
- **Cause:** Each task applied the setting with `set_config`, which fails where a login only warns.
- **Fix:** Each setting is tried once, and a rejected one is omitted with a warning.
- **Cost:** One query for each stored setting.
- **Tests:** `tests/operations/regressions/test_stale_owner_setting_fails_load.py`.
