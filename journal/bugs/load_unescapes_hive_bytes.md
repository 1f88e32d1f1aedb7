# load_unescapes_hive_bytes

- **Found by:** A model that tested the clients and connectors, by reading.
- **Symptom:** A `bytea` column got other bytes than those of its Hive directory's value, if that had a backslash.
- **Cause:** The value was passed in the escape format of `bytea`.
- **Fix:** It is passed in hexadecimal, as a Parquet string is.
- **Cost:** None.
- **Tests:** `tests/operations/regressions/test_load_unescapes_hive_bytes.py`.
