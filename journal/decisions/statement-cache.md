# A cache for unprepared statements

## Problem

Most ORMs send simple queries or the unnamed statement. Those halved the interactive rate: each was parsed, analyzed and planned, and got a new executor.

## Options

| Option | Result |
|---|---|
| Cache plans in the planner hook, by analyzed tree | Not built. Exact for free, but parsing, analysis and two copies of each tree remain |
| Translate messages to those of a hidden prepared statement | Not built. A simple query would get the extended protocol's timestamps, log lines, portals and order of commit and CommandComplete. Its literals would be converted before its table locks, so with stale types after a wait for DDL |
| Replace literals by `$n` in the text | Not built. A parameter has other types than a literal, and `ORDER BY 1` or `GROUP BY a + 1` change their meaning |
| Give PostgreSQL a stub of the same length, and substitute in the hook after its analysis (chosen) | The message keeps its type. The hook runs inside the transaction, so it can lock, validate, and analyze the real text after all |

Literals become parameters in the analyzed tree, by their locations, so PostgreSQL itself has chosen each type. The unnamed statement becomes an alias of the
cached trees, so Bind, Describe and Execute are untouched.

## What failed

- **Judging the query before planning.** That had to exclude SQL functions, because their inlined bodies are unknown, and the order workload calls one twice.
  The generic plan is now built in a subtransaction and judged afterwards.
- **A generic plan alone.** `UPDATE ... SET code = 'abcd' WHERE id = 0` on a `varchar(3)` fails in PostgreSQL without a matching row, because the planner folds
  the cast. Such expressions are now evaluated before each execution. At first that happened at Execute, and the test that compares all replies found a
  BindComplete before the error.
- **PostgreSQL's invalidation of plans.** By reading, it ignores a new overload or a table that hides another, which an unprepared statement must see at once.
  Any invalidation now empties the cache, and an entry needs three uses so that frequent DDL costs little.

## Gain

The order workload's interactive mix and reads by key, with 4 pgbench clients and 30,000 orders. A development build on a machine with a load average above 100
on 32 cores; three alternating runs, switched by `waterline.statement_cache_size`. The figures are µs of CPU in the PostgreSQL processes for each transaction,
including the start of their backends.

| Protocol | Orders, cache off | On | Reads, cache off | On |
|---|---|---|---|---|
| Prepared | | 693, 661, 664 | | 56, 39, 44 |
| Unnamed statement | 1,825, 1,646, 1,861 | 818, 729, 786 | 140, 122, 126 | 62, 53, 60 |
| Simple query | 1,686, 1,450, 1,536 | 718, 757, 768 | 96, 74, 104 | 36, 42, 53 |

By the code, what remains is the stub's own parsing and, for the unnamed statement, one more message and two memory contexts. It was not profiled.
