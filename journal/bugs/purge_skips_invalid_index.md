# `purge` skipped an invalid index

- **Found by** a model that tested the fixes of DDL.
- **Symptom.** After a DROP INDEX CONCURRENTLY that timed out, deleted values stayed on the page servers although `waterline
  purge` succeeded.
- **Cause.** The fix of `verify_fails_on_invalid_index` cleared the descriptor's `index`, by which `purge` finds a table's
  indexes.
- **Fix.** Every secondary index names its table. `IndexCoverage::Invalid` tells `verify` to skip the comparison.
- **Cost.** `IndexCoverage` replaces a boolean and keeps its encoding. An index that an older build described as invalid names no
  table until it is rebuilt.
- **Test.** `tests/tiering/regressions/test_purge_skips_invalid_index.py`.
