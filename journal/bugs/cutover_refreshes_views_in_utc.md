# A cutover refreshes materialized views in UTC

Found by a model that tested the connectors.

- **Symptom.** A day's revenue was 7 instead of 12.
- **Cause.** The session forced UTC.
- **Fix.** The refresh has the source's settings.
- **Cost.** None.
- **Tests.** `test_cutover_refreshes_views_in_utc.py`.
