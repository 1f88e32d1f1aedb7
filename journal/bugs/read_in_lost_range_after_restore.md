# A read at an LSN that a restore had dropped returned the restored state

- **Found by** a model that tested operations.
- **Symptom:** after a restore in place, `waterline.read_lsn` at a lost commit gave rows without that commit, and no error.
- **Cause:** the restore's empty fold covers the 2³² LSNs that it skips.
- **Fix:** the control state lists the skipped ranges, and leases, pins, the catalog and the commands refuse a position in one with 72000. Restores by earlier builds recorded none.
- **Cost:** format 3.
- **Tests:** `tests/operations/regressions/test_read_in_lost_range_after_restore.py`, `tests/operations/test_cluster_identity.py`.
