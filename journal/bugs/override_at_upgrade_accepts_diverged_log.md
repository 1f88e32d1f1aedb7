# An override at the first start after the upgrade merged two histories

- **Found by** a model that tested the fixes of storage and deployment.
- **Symptom:** all engines returned 96 duplicates of a unique key.
- **Cause:** the comparison with the log was skipped for a manifest without a cluster id.
- **Fix:** such a manifest belongs to timeline 0, and only equal timelines skip the comparison.
- **Limit:** a log without an id that ends below the watermark does not campaign. The command then fails with "no log leader answered", which does not name `waterline restore`.
- **Cost:** one replay of the records above the logged watermark (not measured).
- **Test:** `tests/log/regressions/test_override_at_upgrade_accepts_diverged_log.py`.
- **Archives:** the test was skipped without a build of a0916a8. It now opens `format-2-diverged-log`, which that build wrote. It fails if the fix is removed.
