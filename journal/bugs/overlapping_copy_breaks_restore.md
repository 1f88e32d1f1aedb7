# A stalled restore broke its finished rerun

- **Found by** a model that tested deployment, TLS and configuration.
- **Symptom:** the restored cluster did not start, because the bucket had another id than the log.
- **Cause:** the first run had checked the target only before it copied. It then committed a fence with its own id on top of the finished restore. By reading, a restore in place could do the same.
- **Fix:** a restore checks the watermark of the very manifest that its fence extends.
- **Cost:** none.
- **Test:** `tests/operations/regressions/test_overlapping_copy_breaks_restore.py`.
