# Review of GIN and hash indexes

No search missed or repeated a row that stock PostgreSQL returns from a current index, and no fold failed.

## Fixed: one search per array element

PostgreSQL starts a bitmap index scan for each element of `= ANY (array)`. Each became a branch of the union, with an 8 kB memory
context and requests of its own. Consecutive branches on one index now form one search, as alternatives, until it has 64 terms.
Smaller contexts would have left the requests. A single search for all elements would check every candidate against every element.

A hash index on 30,000 rows, a development build, one run each on a busy machine:

| Elements | Peak backend memory before, after | Seconds before, after |
|---|---|---|
| 1,000 | 96 MB, 87 MB | 0.57, 0.10 |
| 10,000 | 210 MB, 89 MB | 7.2, 1.2 |
| 100,000 | 1,289 MB, 149 MB | Cancelled at 8, 7.4 |

## Open

- A search that requires no token scans the table, and the recheck computes the indexed expression before the predicate. On a
  partial index it can fail for a row outside the index. The planner hook now puts the predicate first, as an index clause without index conditions. The scan's filter may test it a second time.
- One condition with many tokens costs tokens × candidates. `&&` took 0.37 s of CPU with 10,000 elements, and was cancelled after
  3.7 s with 100,000.
- A hash index on a whole-row expression is not rebuilt by ADD COLUMN, since its own column is an `int4`. It misses the old rows
  until REINDEX, as in stock PostgreSQL. `waterline.verify_index` detects it.
- After a text search configuration changes, the recheck drops rows that only their old lexemes match. Stock PostgreSQL returns them
  from the index. An UPDATE removes the old entries.

## Tried without a finding

| Area | Cases |
|---|---|
| Concurrency | Six sessions on two nodes ran 15,000 statements at three isolation levels: updates, increments, upserts, deletes and savepoints. Each search was compared with a table scan in the same statement. Meanwhile eviction and REINDEX CONCURRENTLY ran, and a page server, the log leader and a compute node were killed |
| Types | 18 types through a Parquet round trip and a DELETE; `intarray`; domains; a renamed enum label; a nondeterministic collation |
| Reads | Past positions, also after REINDEX; `debug_parallel_query`; cursors across own and other writes; errors in `extractQuery`; 400 random trees of OR, AND and ANY |
| SERIALIZABLE | Write skew through a negated token, a weight, a prefix and a phrase |
| Writes | Recursive triggers; generated columns; a column added with a default; foreign key actions; `WHERE CURRENT OF`; an UPDATE that waits |
