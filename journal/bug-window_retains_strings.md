# A window function keeps the text of the rows that it has returned

Found by a model that tested the query server's memory limits. Open.

**Symptom.** Ranking 9,000 rows by 100 kB each takes 959 MiB with a budget of 512. The sort alone, of repeated values, takes 140.

**Cause.** Presumed: DataFusion's window operator concatenates each batch with the rows that it still needs. A concatenation of string views refers to every
buffer of both, so no buffer is released. No fix was tried; it needs a change inside that operator, or strings without views across it.

**Test.** `tests/regressions/test_window_retains_strings.py`.
