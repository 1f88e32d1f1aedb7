# migration_fails_on_generated_byte_prefix

- **Status:** Open. It is a regression of storing the source's generated values; 39505730 computed them.
- **Found by:** A model that tested the fixes of `waterline migrate`.
- **Symptom:** From a SQL_ASCII source, the copy fails with 22021 if a stored generated value is invalid UTF-8, although its inputs are valid.
- **Cause:** `left(name, 1)` counts bytes in that encoding, so it stores the first byte of "É". The target's encoding is UTF8, which cannot hold that value.
- **Fix:** None. Computing such columns in the target was rejected: it would also change valid values, such as `left(name, 2)`, which no check would report. The guide's remedy is to drop the column in the source and add it after the cutover.
- **Tests:** `tests/operations/regressions/test_migration_fails_on_generated_byte_prefix.py`, expected to fail. It also tests the remedy.
