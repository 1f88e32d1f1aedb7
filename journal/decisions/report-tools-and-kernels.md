# Reports from dbt and Superset, and the slowest benchmark queries

## Problem

No real tool had been run against offloading. TPC-H took 1.68 times DuckDB's time on a busy machine, and a repeated report cost a full scan after scattered refunds.

## Tools

| Finding | Options | Outcome |
|---|---|---|
| dbt reads a table as soon as it has created it, and a table without statistics counts as empty | The live-row counter of `pgstat` | Not built: it is local to a node, and arrives up to a second late |
| | An `ANALYZE` in each `CREATE TABLE AS` | Not built: it reads the rows again |
| | **The statement's row count in `reltuples`** | Chosen, from 100,000 rows, which the planner assumes anyway |
| Surrogate keys cast timestamps to text; reports use JSON, patterns and `string_agg` | **Allow them, and check the output styles at each execution** | Chosen. The query server already had them. 8,000 generated expressions gave no difference |
| A wider allowlist would send functions of the select list that the query server may refuse | **PostgreSQL computes the whole outermost list** | Chosen. Reading that code found [a wrong answer](../bugs/offloaded_distinct_returns_duplicates.md) |

A dbt model also found [an error in parallel mode](../bugs/offloaded_parallel_create_table_as_fails.md). The guess that `numeric` division kept reports local was wrong: it was sent, and only slow.

## Queries

CPU time over DuckDB's in release builds, TPC-H at scale factor 3 and TPC-DS at 1, one run each on an overloaded machine. Each query was chosen because a profile showed that one cause,
but the changes were built together.

| Change | Query | Before | After |
|---|---|---|---|
| Join filters for semi and anti joins | TPC-H 4; 18 | 1.5; 1.6 | 0.6; 0.5 |
| Conjuncts that all operands of `OR` share are evaluated once | TPC-H 19 | 1.0 | 0.4 |
| 64-bit factors in decimal products | TPC-H 1 | 1.3 | 1.2 |
| Parsing, formatting and division in 128 bits | TPC-DS 4 | 6.7 | 5.7 |
| All, with `LIKE` unanchored at a `%` | TPC-H, geometric mean | 0.75 | 0.55 |

The load inflated DuckDB's CPU time more than ours in the second run: query 6, which no change affects, went from 0.9 to 0.5. So only the first row's gain is certain.
[The guide](../../docs/guide/reports.md#speed) has the figures from an idle machine.

## What failed

- Durations on the busy machine gave 1.47 for TPC-H, and suggested poor parallelism. Each node has its own session, and thus its own scheduling group, so only DuckDB had the raised priority.
- Removing empty branches did nothing for TPC-DS 4 at first. Its sum of quotients made the `WITH` query materialized, which no condition can enter. Such sums are now inlined,
  like those of decimals. A `WITH` query that is read twice without conditions is therefore computed twice.

## Not built: subtracting replaced rows

The target is 5% of a scan after 10,000 refunds in 100 million orders. These figures are computed, not measured. Chunks of 8,192 rows would still be 56% invalid, and pages of 1,024 rows 10%.
Reading the replaced rows from the files takes at least one GET for each, more than the whole scan. So only folds that store the replaced rows together can meet the target, which changes the
file format, and it excludes `min` and `max`.
