# `verify` did not check indexed values

- **Found in** the project's own documentation.
- **Symptom.** `verify` passed an index whose function had been replaced, and a partial index with the wrong rows.
- **Cause.** It reads only the bucket, where it can compare row keys but not evaluate an expression or encode a key.
- **Fix.** After the bucket's checks it calls `waterline.verify_index` on a compute node. That compares digests of the stored and the
  recomputed entries, reverse entries and primary keys, as the table's owner. Comparing the entries' rows byte by byte failed, because
  the cold tier returns an empty row as one null.
- **Limit.** With no compute node running, `verify` makes the bucket's checks alone and exits with status 3.
- **Cost.** By count, one connection, one scan of the table and one of the index for each index. Not measured.
- **Test.** `tests/operations/regressions/test_verify_skips_indexed_values.py`.
