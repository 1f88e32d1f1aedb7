# A window function keeps the text of the rows that it has returned

Found by a model that tested the query server's memory limits.

- **Symptom.** Ranking 9,000 rows by 100 kB each took 959 MiB with a budget of 512.
- **Cause.** DataFusion's window operator concatenates each batch with the rows that it still needs. A concatenation of string views refers to every buffer of both, so no buffer is released.
- **Fix.** The operator gets inline substitutes, which for a key number its runs of equal values, and a queue restores the text in its output. The ranking takes 146 MiB.
- **Arguments.** A function needs their real values, so the binder casts them to strings without views, whose concatenation is a copy. The operator then copies all waiting text for each batch, where it copied 16 bytes a row. That is quadratic in a large peer group either way.
- **Cost.** 16 bytes for each waiting row and text column, and one more comparison for each text key. Not measured.
- **Test.** `tests/analytics/regressions/test_window_retains_strings.py`
