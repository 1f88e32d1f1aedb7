# ANALYZE held its sample's whole rows

Found by a model that tested limits. A table with 15,000 rows of 100 kB took the backend to 1,591 MiB.

**Cause.** Every value was supplied inline, where a heap supplies TOAST pointers.

**Fix.** In a row of 4 kB or more, a value over 1 kB is replaced by a TOAST pointer to the table itself, which reads the row again
on demand. A smaller sample was rejected, because it would degrade the other columns' statistics.

**Cost.** One request each time that ANALYZE needs such a value, as for an array or an expression index. `avg_width` counts the
pointer, as in a heap.

**Test.** `tests/ddl/regressions/test_analyze_holds_whole_rows.py` fails on a0916a8 and passes now. Its last test compares such
statistics with a heap's.
