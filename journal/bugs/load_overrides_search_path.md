# A load overrides the search path

Found by a model that tested tiering and loads.

- **Symptom.** A default read `public.tax_rates` instead of the database's `shop.tax_rates`.
- **Cause.** Each task set a constant `search_path`, and SET SESSION AUTHORIZATION applies no settings of the role.
- **Fix.** The command reads the configuration's `search_path` and `pg_db_role_setting`, and each task applies them in a login's order.
- **Cost.** One query for each load.
- **Tests.** `test_load_overrides_search_path.py`.
