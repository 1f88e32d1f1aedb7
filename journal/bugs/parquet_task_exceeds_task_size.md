# A Parquet task exceeds the task size

Found by a model that tested tiering and loads.

- **Symptom.** With `--task-size=8MiB`, a dictionary-encoded file ran as one task of 400 MB.
- **Cause.** Rows were estimated from their encoded size.
- **Fix.** The thread that cuts a file decodes its strings and sums their lengths. Footer statistics and samples would miss skew.
- **Cost.** Strings are decoded twice, once by a single thread. It was not measured.
- **Tests.** `test_parquet_task_exceeds_task_size.py`.
