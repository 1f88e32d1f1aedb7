# Review of the query server's joins and caches

A model that did not write the code read it, and compared a running cluster with PostgreSQL's executor (`waterline.enable_offload = off`).
It found no wrong answer and no hang. The tables had 150,000 to 300,000 rows, since smaller ones reach neither ranges nor the cache. Each compared statement ran twice.

| Run | Content | Compared |
|---|---|---|
| Reports | 25 on a plain, a partitioned and a bulk-loaded table with infinite timestamps. After refunds, key updates, deletes, folds, eviction, compaction, enum renames, added and dropped columns, type changes, purges and truncation; at 10 past positions; in three time zones | 725, of which 568 cached |
| Generated joins | Three levels of inner, outer, anti and mark joins with NULLs, groupings, set operations, materialized CTEs and limits | 560, of which 305 by range |
| Both, with 256 MiB and `aggregate_cache = false` | Without the DDL, purges, past positions and time zones | 760 |
| Spilled joins | Each join type with unique, NULL and repeated keys | 49. Three more failed, as below, and three timed out in PostgreSQL |
| Concurrent | Ten clients check a constant sum through both protocols, beside 1,234 refunds, 312 cancelled joins, compaction and eviction | 1,362 |

Parameters, `now()` and key deletes were right too. Node failures and damaged pages in the disk cache were not tried.

## A shared hash table in a union

A statement restarts only before its first row, and one branch of `UNION ALL` can return rows while another builds an underestimated hash table. That failed for lack of memory.

| Option | Result |
|---|---|
| Withhold the first rows | Not built: it delays every result, and any buffer has a limit |
| Partition every join in such a branch | Not built: a join with a small dimension table would pay for an exchange |
| Partition unless the build side is one table that is small without its filters | Chosen. 79 generated unions agreed with PostgreSQL |

A union of two joins of 4 million rows with a joined build side took 233 and 122 ms before, and 248 and 187 ms after. With one small table as the build side it took 205 and 145 ms,
then 168 and 136. These are medians of 21 runs of a development build on an overloaded machine. A small table can still overflow through very wide text, or if other statements fill the pool.

## Open: one key that exceeds memory

DataFusion's sort-merge join reads a key's spilled batches back, and grows its reservation unconditionally. The aggregate above it then fails on a request for 0 bytes.
Granting that request was rejected, because the error is what stops the join from exceeding the budget. `test_join_spills_the_rows_of_one_key` is marked `xfail`.
