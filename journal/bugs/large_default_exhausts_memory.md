# A large default exhausted the memory of writers

- **Found by** a model that tested operations.
- **Symptom:** 5,000 rows from before a default of 540 kB took the transcoder and the compactor to 3 GiB.
- **Cause:** a batch's size did not count the missing values that it copies.
- **Fix:** it counts them.
- **Cost:** none known.
- **Tests:** `tests/ddl/regressions/test_large_default_exhausts_memory.py`.
