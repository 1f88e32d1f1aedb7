# Review of the statement cache and of the newly batched locks

## What was tried

| Test | Compared with |
|---|---|
| About 135 statement shapes, 32 executions each with random literals, in both protocols, with and without a block | Stock PostgreSQL, message for message |
| 557 built-in functions with literal arguments, in the select list or in FROM, 9 simple queries each | The same |
| 250 random changes of role, search path, time zone and row security in three sessions, with savepoints, pipelines, and grants and policies from another node | The same |
| 2,900 cancellations at random moments of the first seven executions of new statements | The expected row, and an idle session after each |
| 14 statements (plain trigger, cascade, SET NULL, MERGE, SKIP LOCKED) against 6 open transactions: results, waits and held locks | Stock PostgreSQL |
| Those kinds of statement from 12 connections on two nodes, 14,500 transactions | Sums of the reported row counts; no orphan; no job taken twice |

No type, column name or privilege check differed.

## Fixed

| Symptom | Cause | Fix |
|---|---|---|
| `LEFT JOIN b ON b.id = 1 / a.x AND 0 = 1` divided by zero from the fourth execution on | Only a Result node's conditions were checked for a foldable one | Check every list of conditions |
| So did `1 / x + nullif(1, 1)` | Null parameters were excluded, but not computed nulls | An allowlist of the operands that are never null |
| A sum of 1,000 terms exceeded the stack depth at the third execution | The cache's traversals have large frames | Cache at most 200 levels |
| An unindexed IN list of 1,000 values on 150,000 rows took 5 s instead of 0.4 s | PostgreSQL hashes only a list of constants | No generic plan |
| `id BETWEEN ... ORDER BY other LIMIT 50` took 55 ms instead of 1 to 4 ms | The generic plan assumed a narrow range, and sorted it | No generic plan |

Times are from a development build on a busy machine. The cost of each fix is that such statements are planned each time, as they were before the cache.

## Not changed

- A sum over nearly the whole primary key takes 40 ms instead of 20 ms with its generic plan. Refusing that plan would slow down sums of narrow ranges, which
  are more frequent. A check of the range's width at each execution would serve both.
- Errors and notices that only the planner's estimates or a removed join produce disappear with a generic plan. The reference lists them.
- If the DELETE of a MERGE waits for a row that then fails its condition, the row's lock also blocks FOR KEY SHARE. PostgreSQL's does not.
- Even at the first executions, a sum of 2,000 terms exceeds the stack depth, and `id = 1 AND state LIKE 'a' ESCAPE 'a'` reports its invalid pattern.
  PostgreSQL runs both.
