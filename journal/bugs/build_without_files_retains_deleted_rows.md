# build_without_files_retains_deleted_rows

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After a compute node died in a CREATE INDEX CONCURRENTLY that had stored no entry, no replaced file of any table was collected again, so purged values stayed in the bucket.
- **Cause:** A job's idle time was that of its newest file, so a job without files was never discarded, and its lease has no expiry.
- **Fix:** Such a job is idle since the first manifest that has it. If that manifest has expired, which only a load allows, it is idle since the metadata service first saw it.
- **Cost:** One read of a manifest for each job. A build that stores no entry for `max_purge_delay_seconds` is discarded even while it runs.
- **Tests:** `tests/tiering/regressions/test_build_without_files_retains_deleted_rows.py`.
