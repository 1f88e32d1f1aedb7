# An upgraded cluster served the prefix of one that was not upgraded

- **Found by** a model that tested deployment, TLS and configuration.
- **Symptom:** it became ready, returned the other cluster's rows, and accepted a duplicate key.
- **Cause:** any manifest without an id was accepted if it was below the LSN at which the log got its id.
- **Fix:** at the first start the log nodes [compare their disks with the bucket](log_disk_from_source_of_old_copy.md). Afterwards every reader refuses a bucket without an id whose watermark is below the logged one. The other cluster's log disk, which the tester once saw confirmed, is compared with the manifests at its own last activation and position.
- **Cost:** none.
- **Limit:** a restart with a foreign prefix between the first election and the first fold is refused only by its watermark. A log disk without an id whose manifests are no longer retained cannot be compared.
- **Test:** `tests/operations/regressions/test_upgraded_cluster_serves_foreign_prefix.py`.
- **Archives:** the test was skipped without a build of a0916a8. It now opens `format-2-production` and `format-2-staging`, which that build wrote. It fails if the fix is removed.
