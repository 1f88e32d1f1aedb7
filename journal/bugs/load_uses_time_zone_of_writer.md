# A load uses the time zone of the file's writer

Found by a model that tested public bug reports of similar systems.

- **Symptom.** 05:30Z and 06:30Z both became 01:30 in a `timestamp` column.
- **Cause.** The embedded Arrow zone was applied, and the input function drops an offset.
- **Fix.** Instants are formatted in UTC. An assignment cast would use the session's zone, but it merges instants where clocks go back, and would
  change what files without that schema load.
- **Cost.** `date` refuses a timestamp that is not at midnight.
- **Tests.** `test_load_uses_time_zone_of_writer.py`, `test_load_parquet.py`.
