# Offloaded queries used other time zone rules

- **Found by** a model that reviewed offloading.
- **Symptom:** local times differed from the local plan's in 2 of about 120 sampled zones, `Europe/Vilnius` and `America/Winnipeg`.
- **Cause:** the query server bundles its database, and PostgreSQL reads the one of its installation.
- **Fix:** the backend compares both at every transition from 1800 to 2150, for each zone that the statement computes in, and runs locally if they differ. A zone from
  a column is not sent. Sending the rules in the request would also cover a query server of another release, and is not built.
- **Cost:** one comparison for each zone and backend, and a copy of the database in the extension.
- **Tests:** `tests/analytics/regressions/test_offload_uses_other_time_zone_rules.py`.
