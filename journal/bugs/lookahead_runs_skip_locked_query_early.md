# lookahead_runs_skip_locked_query_early

- **Found by:** A model that tested the design.
- **Symptom:** An UPDATE that joined a SKIP LOCKED query to the next row committed 6 overlapping pairs instead of 3.
- **Cause:** The query ran ahead, and so returned rows that the statement would have changed by then.
- **Fix:** `lookahead_safety` lets an input run ahead only if its locking queries end before its first row, or if a join by primary key changes exactly the rows that the query has returned. That keeps the usual forms of a job queue; a first version knew only nested loops, and lost their hash joins. Refusing only queries that run again would have missed this case.
- **Cost:** Other joins with a locking query change their rows one by one.
- **Tests:** `tests/transactions/regressions/test_lookahead_runs_skip_locked_query_early.py`.
