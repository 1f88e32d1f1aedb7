# A full store never collected its garbage

- **Found by** a model that tested operations.
- **Symptom:** with no free block on its disk, the built-in store kept a dropped table for good, and tiering stayed stopped.
- **Cause:** the collector must write a checkpoint before it deletes anything.
- **Fix:** the store keeps a reserve that only manifests may use. Deleting files before the checkpoint is written would leave manifests that name missing files.
- **Cost:** 4 MiB of disk, and 1 KiB for each object. The role still ignores `disk_budget`.
- **Tests:** `tests/regressions/test_full_store_never_collects.py`.
