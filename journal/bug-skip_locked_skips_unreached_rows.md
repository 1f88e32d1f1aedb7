# skip_locked_skips_unreached_rows

- **Found by:** A model that read the caveats in the project's own docs.
- **Symptom:** SKIP LOCKED omitted rows that a slow UPDATE had not reached.
- **Cause:** The UPDATE locks a batch unless it could wait for another transaction in between. A slow expression is no such wait.
- **Open,** and not attempted. Any expression can be slow, so the only exact fix is one round trip for each row of every bulk statement. Excluding stable functions would leave the bug, and slow down most row-level security policies.
- **Test:** `tests/regressions/test_skip_locked_skips_unreached_rows.py`.
