# The query server's SQL

**Problem.** The query server passed SQL to DataFusion's planner, with two rewrites for arithmetic. Ordinary queries silently got other
answers than in PostgreSQL: `date + interval` dropped the hours, `to_char` returned its template, `EXCEPT ALL` removed every copy, and
a plain `numeric` was rounded before a comparison. One statement could also overflow the stack or hold every thread.

## Options

| Option | Result |
|---|---|
| Rewrite what DataFusion's planner emits | Not built. By then the planner has lost what PostgreSQL's rules need: whether a literal was quoted, `varchar(3)`, `smallint` against `integer`, TABLESAMPLE, a subquery's ORDER BY. Whatever a rewrite does not know passes through, so it is a list of known differences. |
| Our own binder over `sqlparser` | Not built. Its tree covers many dialects, so each field needs an explicit refusal, and operator precedence would be one more thing to prove. |
| Send the analysis to a compute node | Not built. Analytics would depend on, and load, the transactional nodes, and a past position has another catalog. |
| **Our own binder over `pg_query`** | Chosen. It is PostgreSQL 18's grammar as a crate, with vendored C. The tree has few node kinds, and an unknown one is refused. |

DataFusion keeps joins, aggregation, sorting, windows and spilling. It sees no SQL, no subquery, no implicit cast and none of its own
scalar functions. Its analyzer and expression simplifier are off. Eight logical rules were on at first; [the rules](query-rules.md) has today's list,
which made the avoidances of false orders below unnecessary.

## Representation

- **Keys.** Where Arrow's equality or order is not PostgreSQL's (floats, `char(n)`, `interval`, plain `numeric`, `jsonb`, `citext`, enums),
  a function maps the value to a key for which it is. Comparisons, joins, groups, sorts and windows all use that one function.
- **`numeric`.** The display scale is part of the answer: it shows in text, and changes a quotient's digits. So a value is a 128-bit integer only
  while every row has the same scale, and text otherwise. A 128-bit type with a scale for each row would speed up
  `CASE ... ELSE 0 END`, at the price of a third set of kernels; it was not built.
- **Infinite dates** are the extreme integers. `NaN` in `numeric(p,s)` has no such value, since the native `sum` would add it, so it is an error.
- **Subqueries** become joins in the binder. An aggregate under a correlation that is not an equality is joined with the distinct outer values.
  A plan that is read twice is materialized if its rows could differ between executions.

## What the generator found

In the binder and the functions: `char(n)::bytea` lost its padding; `to_char` took `IW` for `I` and `W`; `regexp_substr` returned a group;
a float between 10^15 and 2^53 never finished formatting; a `USING` column was another grouping key than its source;
`WITH TIES` on a constant key took its ties from a subquery's order; `json #>` with duplicate keys, and a `RANGE` frame before an infinite date, differed and are now refused.

In DataFusion 56, each avoided by the binder or the rule list:

| Fault | Avoided by |
|---|---|
| A filter without columns is pushed below an aggregate without keys, whose row then survives `WHERE 1 = 0` | `LIMIT 1` above it |
| `ON a IS NOT DISTINCT FROM b` makes NULL match NULL in the keys that are added from `WHERE` | Two plain equalities |
| A running `min` counts as sorted whatever its leading NULLs, and the sort is dropped | A `CASE` around it |
| Common subexpression elimination merges windows that depend on each other | The rule is off |
| After `WHERE f(x) = x` it loses track of an order that it relied on, and rejects its own plan | `IS TRUE` around the filter |
| The tasks of a failed attempt still hold their memory when the spilling attempt starts | Waiting for their reservations |
| Grouping merges the floats -0 and 0, which a sort-merge join then does not match | The text of a float as the key of a subquery |
| A test for existence visits every match: one generated `IN` ran for over 30 minutes | Grouping the subquery by its keys |
| An outer sort-merge join with a filter breaks the order that it declares, which splits a window's partitions | A `CASE` around its columns |
| Projection pushdown loses the partitioning of a sort-merge join on expressions, and the plan is rejected | The rule is off when spilling |
| With one partition it plans hash joins although told not to, so the spilling attempt failed beside another statement | Always two |
| A sort is pushed into the branches of a union, each drops its constant keys, and the plan is rejected | An operator above each union that declares no order (`union.rs`); the cost in speed was not measured |
| A materialized plan's scan declares a column nullable and its batches do not, which a nested loop join rejects | A guard gives the build side's batches the declared schema |

The last two were the three internal errors in a run of 160,000 queries (seeds 634636046, 908605587 and 698367730). The first guess for the
schema error, `EXCEPT ALL` under `WITH TIES`, was wrong: printing both schemas and the join's input showed the materialized scan.

## Blocking

DataFusion yields only in scans, and a join can compute for hours on one batch. `guard.rs` yields above each join every 10 ms, and feeds
the probe side in slices that shrink when one takes more than 100 ms. It also copies strings out of shared buffers before a sort, and
reserves memory for window operators, which reserve none. A self-join of 8,000,000 64-byte strings failed with the default budget and now spills;
the copying and the wait for the failed attempt were not measured apart. Planning cannot yield, so it runs on the statement's own thread and is bounded by the size limits. Two cases passed the
first limits: a filter above 60 levels of `id + id` would double at each level of pushdown, and 3,000 conditions as nested `CASE`s took over 20 s
(1.7 s as one flat `CASE`).

## Speed

CPU seconds of the query server for the five reports: 2,000,000 orders, cached pages, four threads, development builds, on a machine with a load
average above 100. Three alternating runs, each the mean of three executions.

| | 1 | 2 | 3 | 4 | 5 | All |
|---|---|---|---|---|---|---|
| 37e69a6 | 0.21-0.24 | 0.04-0.05 | 1.01-1.15 | 0.33-0.36 | 0.11-0.14 | 1.89, 1.76, 1.86 |
| Binder | 0.21-0.27 | 0.03-0.05 | 0.99-1.15 | 0.26-0.34 | 0.13-0.14 | 1.95, 1.66, 1.77 |

A later run of 72,000 queries had one wrong answer. PostgreSQL matches an implicit cast in the select list with a grouping key that is the
same cast, so such grouping sets were already refused. A column that USING had merged hid that cast, and now counts as its definition.
