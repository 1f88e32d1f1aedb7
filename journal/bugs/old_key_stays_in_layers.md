# Changed primary keys never left the layers

- **Found by** a model that tested storage.
- **Symptom:** the old and the new key of a deleted row were in layer files after a purge.
- **Cause:** the entries of `moved_rows` expire in the manifest, and the log has no deletions for them.
- **Fix:** merges and purges drop the entries at or below the retention floor.
- **Cost:** none known.
- **Tests:** `tests/pageserver/regressions/test_old_key_stays_in_layers.py`.
