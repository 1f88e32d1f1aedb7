# Every fold was refused after a fast clock had been corrected

- **Found by** a model that tested limits.
- **Symptom:** folds failed with "file ... is too old to publish" for as long as the clock had been ahead.
- **Cause:** `min_new_file_id` never decreases, but file ids came from the system clock.
- **Fix:** file ids, manifests and leases use one clock: the later of the system clock, and the newest manifest's time plus the monotonic time since it was loaded. Collection and purges therefore continue too.
- **Cost:** after such a step the times in manifests and Iceberg snapshots stay ahead by the offset, less any time for which the cluster is stopped.
- **Tests:** `tests/tiering/regressions/test_clock_step_stops_tiering.py`.
