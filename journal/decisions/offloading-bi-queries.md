# Offloading what BI tools send

## Problem

Ten of 20 queries in the styles of Metabase, Superset, dbt and Tableau (`tests/analytics/bi_queries.sql`) stayed on the compute node, where each would take 7 to 170 hours at 48 billion
orders (computed from 500,000). So did every query on a table that was never analyzed. The queries were written for this project, not captured.

## Expressions

| Kind | Queries | Change |
|---|---|---|
| `concat`, `age`, conversions to text | 10, 13, 16 | The allowlist of eb8734ee. The query server already had them. Each execution checks the output styles |
| Float aggregates | 2, 18, 20 | Allowed. Their rounding already depends on the plan in PostgreSQL. A subquery with one is not sent twice as a key, since the copies could differ |
| A regular expression with `\|` | 8 | PostgreSQL takes the longest match and the `regex` crate the first. They agree if at most one alternative can match, so prefix-free literals are accepted. After a repetition they do not agree: `x*(xyz\|y)` |
| JSON | 11 | The operators of eb8734ee, paths, and `jsonb_build_object`, which builds text and casts it |
| `array_agg`, a set-returning select list | 15, 19 | Only the subquery is sent |

A wider allowlist would send functions of the outermost select list that the query server may then refuse, and the statement would run locally where it had not before.
So PostgreSQL computes that whole list. An older query server refuses only the new JSON constructs and alternations, and those statements stay local as they did.

Allowing `sqrt` lost the error of an unread column in a `MATERIALIZED` query, which only its absence from the allowlist had kept. Such a column now keeps the statement local.

## Subqueries

| Option | Outcome |
|---|---|
| Rewriting the subquery as a materialized `WITH` query | Not built. It stops the planner from moving conditions into it, so the local plan would raise errors for groups that PostgreSQL never computes |
| Wrapping a node of the finished plan | Not built. The node has moved conditions and removed columns that the rewritten query does not show, and its parents may rely on its order |
| **A custom path without an order, in a second planning pass, for a subquery that received no condition** | Chosen. Only a large statement that was refused is planned twice |

## Row counts

| Option | Outcome |
|---|---|
| The live-row counter of `pgstat` | Not built: it is local to a node |
| A lower bound on every analyzed count | Not built: it changes the plans of tables that really are small |
| **The count in the gateway's manifest, cached for 250 ms in shared memory** | Chosen. It needs no request to storage, and lags by a fold and up to a second |
| **The row count of `CREATE TABLE AS` and `REFRESH` in `reltuples`** | Also chosen, from eb8734ee, because dbt reads a table before any fold |

The estimate of the rows read ignored a `LIMIT` above an index scan, so a page of 2,500 rows became a scan of the whole table. It is now scaled by the limit's share of its input's cost.

## From eb8734ee, not measured again

Its figures are CPU time over DuckDB's, in one run each on an overloaded machine, with all changes built together. Only the first gain exceeded the noise.

| Change | Query | Before | After |
|---|---|---|---|
| Join filters for semi and anti joins | TPC-H 4; 18 | 1.5; 1.6 | 0.6; 0.5 |
| Conjuncts that all operands of `OR` share are evaluated once | TPC-H 19 | 1.0 | 0.4 |
| 64-bit factors in decimal products | TPC-H 1 | 1.3 | 1.2 |
| Parsing, formatting and division in 128 bits, and skipping unselected branches of a union | TPC-DS 4 | 6.7 | 5.7 |

The change cache has the fix from its review: with 23 MB of changes and a cache of 16 MiB, each of 16 statements filled and discarded it in turn, 306 MB in all.
A table whose changes do not fit now bypasses the cache until the watermark advances. Its segments are not dropped for a statement that lacks memory.
