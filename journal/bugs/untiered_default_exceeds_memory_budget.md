# The query server copied a default for each untiered row

Found by a model that fixed [the retention of text in windows](window_retains_strings.md), whose test then still failed now and then.

- **Symptom.** 9,000 untiered rows from before a default of 100 kB took 945 MiB with a budget of 512. Without a fold, the statement was refused after a minute.
- **Cause.** Only the rows of column files shared one copy of a default. The copies of the other rows were counted after they were made.
- **Fix.** Both kinds of rows share it.
- **Cost.** One more pass over a column that some rows lack. Not measured.
- **Test.** `tests/analytics/regressions/test_untiered_default_exceeds_memory_budget.py`
