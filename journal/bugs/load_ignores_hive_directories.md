# A load ignores Hive-style directories

Found by a model that tested public bug reports of similar systems.

- **Symptom.** `year=2024/part.parquet` loaded NULL into `year`.
- **Cause.** A column that the file lacked always got its default.
- **Fix.** The directories above a file give such columns, for Parquet and for CSV with a header. A column of the file takes precedence.
- **Cost.** A directory that is named `COLUMN=VALUE` for another reason now sets that column.
- **Tests.** `test_load_conversions.py`.
