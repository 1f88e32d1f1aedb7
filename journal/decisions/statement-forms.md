# Partitions, subplans, CTEs and OR

## Problem

A change of many rows waited for each row's lock if its table was partitioned or its statement had a subplan, and `a = 1 OR b = 2`
scanned the table. The table has each form's time over that of its plain form, from `tests/sessions/test_statement_forms.py`, with development builds at
a load average of 40 to 60. Before: 20,000 rows, one run. After: 100,000 rows, medians of three alternating runs.

| Form | Before | After | What changed it |
|---|---|---|---|
| Partitioned UPDATE; with a join | 65; 67 | 1.5; 0.7 | One lock request covers several tables |
| Partitioned DELETE of referenced rows | 22 | 1.0 | The same gave 5.3; the rest came from skipping rejected rows in a trigger's batch |
| Uncorrelated subplan; hashed subplan | 80; 106 | 1.5; 1.5 | The input runs ahead if no subplan is volatile |
| CTE as input; DELETE inside a CTE | 107; 213 | 1.8; 1.5 | The same |
| Correlated subplan | 310 | 2.4 | The same, and predicted probes |
| Foreign key to a partitioned table | 136 | 1.1 | Keys are routed to partitions |
| OR of two indexed columns | 4.3 | 1.0 | A union of index scans |

No new buffer was needed: all but the last two use the lookahead of joins and the probes of nested loops. The scan's own lookahead, which also
overlaps its locks with the changes, evaluates the filter twice and so cannot run a subplan. That overlap is probably the remaining factor of 1.5.

## OR

| Option | Verdict |
|---|---|
| An Append of index scans with exclusive filters | Not built. EvalPlanQual gives a relation's row to the first scan only, so a row that moved to another branch would be lost. |
| A custom scan | Not built. It would repeat the executor's evaluation of index keys, arrays and parameters. |
| Real bitmaps over numbered row keys | Not built. The numbers need memory for every key before the first row. |
| **A bitmap that names only its branches** | Chosen. It cannot intersect, so the planner replaces each BitmapAnd by one input. |

## Drivers' batches

They still take one request for each statement: 3,000 pipelined updates took 2.2 to 3.3 s and 3,070 requests, where one statement on the same keys took
0.3 s and 17. Locking the keys of the following Bind messages was designed and not built. If an earlier statement then waits for a foreign key or a
unique value, it holds rows that PostgreSQL would not hold yet, which can deadlock; and a streamed batch is not visible ahead.

## Memory

| Case | Before | After | Change |
|---|---|---|---|
| Growth of the gateway for 300 rows of 1 MB, read by key | 1,235 MiB | 186 MiB | A read returns the leading rows that fit one reply |
| 100 cursors beyond a budget of 128 MiB | 163 MiB | 14 MiB | A scan without a permit drops its buffers after each batch |

Such a scan opens its files again for each batch of 1 MiB; that cost was not measured. Releasing only idle scans would avoid it, but needs a timer for
each, and would not bound a burst of new cursors.

One row of 250 MB still takes a log node to 2.9 GiB, the transcoder to 2.3 GiB and a page server to 1.3 GiB.
