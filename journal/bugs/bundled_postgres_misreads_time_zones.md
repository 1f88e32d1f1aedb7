# The bundled PostgreSQL misread five time zones

- **Found by** a model that tested the documented caveats.
- **Symptom:** a compute node was an hour off in Vilnius, Riga, Tallinn, Norfolk and Macquarie, in years in which they had no daylight saving time.
- **Cause:** conda-forge ships zone files in the "slim" format. PostgreSQL drops a file's last transition if it changes nothing, and then applies today's rule
  too early.
- **Fix:** the installation compiles the files again with `zic -b fat`. A test compares both engines with Python's `zoneinfo` in every zone. Nothing can be done
  at run time, since the directory is compiled into PostgreSQL.
- **Cost:** values that were stored under the old rules stay as they are; the changelog has the check.
- **Tests:** `tests/analytics/regressions/test_bundled_postgres_misreads_time_zones.py`.
