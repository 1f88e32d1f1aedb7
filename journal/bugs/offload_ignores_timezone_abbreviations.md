# Offloading ignored timezone_abbreviations

- **Found by** a model that tested reports.
- **Symptom:** with the set `Australia`, `AT TIME ZONE 'EST'` used UTC-5 instead of UTC+10.
- **Cause:** the query server has only the abbreviations of the set `Default`.
- **Fix:** with any other set, an execution stays local if a zone argument is short enough to be an abbreviation.
- **Cost:** those executions run locally, also for `UTC`.
- **Tests:** `tests/analytics/regressions/test_offload_ignores_timezone_abbreviations.py`.
