# A restore in place failed on a full built-in store

- **Found by** a model that tested the fixes of storage.
- **Symptom:** the PUT of a marker got 500, after the restore had taken over the manifest.
- **Cause:** only deltas, checkpoints and probes could use the store's reserve.
- **Fix:** both kinds of marker can too.
- **Cost:** none.
- **Tests:** `tests/operations/regressions/test_full_store_blocks_restore.py`, `markers_of_a_restore_are_manifest_keys`.
