# A full store never collected its garbage

- **Found by** a model that tested operations.
- **Symptom:** with no free block on its disk, the built-in store kept a dropped table for good, and tiering stayed stopped.
- **Cause:** the collector must write a checkpoint before it deletes anything.
- **Fix:** the store keeps a reserve that only manifests may use. That alone failed the test: only a fold let the collector rule out recent file ids, so it now also uses the manifests after the last fold. Deleting files before the checkpoint is written would leave manifests that name missing files.
- **Cost:** 4 MiB of disk, and 1 KiB for each object. The role still ignores `disk_budget`. Files that the last fold before the disk filled still names are not collected.
- **Tests:** `tests/tiering/regressions/test_full_store_never_collects.py`.
