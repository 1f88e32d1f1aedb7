# ANALYZE read a wide row from storage at every comparison

Found by a model that tested the fixes of the executor.

**Symptom.** With extended statistics on rows of 10 kB, ANALYZE took over 40 s instead of 5.

**Cause.** A regression of [analyze_holds_whole_rows](analyze_holds_whole_rows.md). The sorts of extended statistics detoast both values at each comparison.

**Fix.** A table with extended statistics supplies its values inline.

**Cost.** ANALYZE of such a table holds its whole sample in memory, as on a0916a8. Statistics that only a parent has are still slow on wide rows (by reading).

**Test.** `tests/ddl/regressions/test_analyze_reads_row_per_comparison.py`, which fails on d368815.
