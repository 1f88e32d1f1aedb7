# A load fails on categorical columns

Found by a model that tested public bug reports of similar systems.

- **Symptom.** A pandas category of booleans or integers made the command panic.
- **Cause.** The Arrow reader built dictionaries with the writer's 8-bit codes.
- **Fix.** The load reads physical values. The embedded schema only identifies the types that Parquet lacks. A decoder's panic discards the load.
- **Cost.** None known.
- **Tests.** `test_load_fails_on_categorical_columns.py`.
