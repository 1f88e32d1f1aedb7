# After an earlier build's override, the upgraded log nodes refused their own bucket

- **Found by** a model that tested the fixes of storage and deployment. A regression of [the origin check](log_disk_from_source_of_old_copy.md).
- **Symptom:** no node became ready, and every log node asked for an empty directory.
- **Cause:** the activations after the override had LSNs below the watermark, so no fold applied them, and the manifests kept the earlier singletons.
- **Fix:** a log is also accepted if it activated the manifest's writer: the metadata singleton is equal, or the manifest has that activation's epoch and lacks the activation. Watermark records alone would not do, since clusters with one workload can have equal ones.
- **Limit:** an epoch is not random. A foreign bucket that had such an override, with the same epoch and a watermark within the log, passes this check.
- **Cost:** one more manifest lookup after a mismatch (not measured).
- **Tests:** `tests/operations/regressions/test_upgrade_refuses_log_after_old_override.py`, `epoch_identifies_the_writer_only_if_its_activation_was_not_folded`.
- **Archives:** the test was skipped without a build of a0916a8. It now opens `format-2-lossy-override` and `format-2-lossless-override`, which that build wrote. It fails if the fix is removed.
