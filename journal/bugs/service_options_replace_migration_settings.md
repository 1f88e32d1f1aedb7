# service_options_replace_migration_settings

- **Found by:** A model that tested the operator's tools.
- **Symptom:** If the source's libpq service had any `options`, and the source had `extra_float_digits = 0`, the target stored 0.3 for 0.30000000000000004, and `verify` and the cutover passed. An advanced slot would have gone unnoticed too.
- **Cause:** The migration passes its settings in `PGOPTIONS`, and libpq prefers a service's value to the environment.
- **Fix:** The options end with a marker, which `check_session_options` requires before the plan and in every check of the source. That also covers a pooler that drops them.
- **Open:** Such a service is refused. libpq takes `options` from one place only. Considered, not built: the URL outranks the service, but would silently drop the service's options and put the user's own, which may be secret, on a command line; `pg_recvlogical` can run no SET; and a merged service file needs libpq's search and syntax a second time.
- **Cost:** One connection for each check of the source. A service with `options` needs them moved to the URL.
- **Tests:** `tests/operations/regressions/test_service_options_replace_migration_settings.py`, of which the accepted case is expected to fail.
