# A recheck read another row's correlated WITH query

Found by a model that tested clients. An UPDATE that had waited for a row committed a later row's value into it.

**Cause.** PostgreSQL's recheck shares the main plan's stored result of a WITH query. The input had run ahead, so that belonged to
a later row.

**Fix.** A statement with a WITH query that depends on a parameter does not run ahead. By PostgreSQL's source, the other state
that a recheck shares is the parameter values, which it computes again, and that of partition pruning.

**Cost.** Such a statement makes one lock request for each row. Counted from the code.

**Test.** `tests/transactions/regressions/test_recheck_reads_cte_of_other_row.py` fails on a0916a8 and passes now.
