# `verify` skipped the files of concurrently built indexes

- **Found by** a model that tested the documented caveats.
- **Symptom.** `waterline verify --bucket-only` did not compare such an index with its table, and reported success.
- **Cause.** The commit that made the index valid published no change, so its descriptor stayed `Invalid`.
- **Fix.** That commit has a `ValidateIndex` change, from cluster version 5. A new descriptor would raise the index's version and fail its writers. A starting compute node adds the change for earlier indexes.
- **Cost.** A new kind of catalog change.
- **Test.** `tests/indexes/regressions/test_verify_skips_concurrent_index_files.py`.
