# restored_copy_verified_against_source

- **Found by:** A model that tested the documents' caveats.
- **Symptom:** `waterline verify` on a plain copy of a bucket recomputed the indexes of the running source, and exited 0 although the copy's index was wrong.
- **Cause:** Only the cluster id was compared, and a copy keeps it.
- **Fix:** Nodes report their endpoint, bucket and prefix. With another bucket or prefix the command exits 3. With only another endpoint, which may name the same store,
  the bucket must have the log's newest manifest. `--pin` and `--at-lsn` are unchanged: they read the verified bucket, and a position has the same rows in both.
- **Cost:** One request to each compute node.
- **Tests:** `tests/operations/regressions/test_restored_copy_verified_against_source.py`.
