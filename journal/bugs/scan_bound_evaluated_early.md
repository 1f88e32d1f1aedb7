# A scan evaluated a comparison once and early

Found by a model that investigated suspected bugs. A cursor that filtered by a setting lost cold rows, and a subquery that no row reached
inserted a row.

**Cause.** To skip files, a scan evaluated any bound without a column or a volatile function. An uncorrelated subquery looks like
a parameter, and a stable function can change between two FETCH statements.

**Fix.** A bound with a parameter is used only if no subquery of the statement is volatile. In a cursor it must be immutable.

**Cost.** Those scans skip no files by that comparison. Not measured. An unreached constant can still raise its error.

**Test.** `tests/transactions/regressions/test_scan_bound_evaluated_early.py` fails on a0916a8 and passes now.
