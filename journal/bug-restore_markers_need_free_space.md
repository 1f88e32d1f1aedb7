# The markers of a restore could not use the built-in store's reserve

- **Found by** a model that tested operations, by reading. It was not reproduced.
- **Cause:** only deltas, checkpoints and probes counted as manifest objects, so a restore on a full store would fail at its marker.
- **Fix:** both kinds of marker count too.
- **Cost:** none.
- **Test:** `markers_of_a_restore_are_manifest_keys`.
