# A load wraps INT96 timestamps

Found by a model that tested tiering and loads.

- **Symptom.** `9999-12-31` was stored as a day in 1816.
- **Cause.** The Arrow reader converts INT96 to 64-bit nanoseconds.
- **Fix.** The load reads physical values with the column reader, and computes in 128 bits. INT96 is a UTC instant unless an embedded Arrow type has
  no zone. Spark's legacy Julian dates before 1582 are refused.
- **Cost.** Values are converted one by one. It was not measured.
- **Tests.** `test_load_wraps_int96_timestamps.py`, `test_load_parquet.py`.
