# Which of DataFusion's rules the query server uses

**Problem.** The [binder](query-binder.md) avoided DataFusion's faults one at a time, as random queries met them. Reading found four more wrong
answers, in ordinary reports. All four came from a property that DataFusion 56 derives falsely, or from a rule that nobody had read.

## Options

| Option | Result |
|---|---|
| Avoid each new fault too | Rejected. Four such avoidances existed for false orders and equivalences, and the fifth fault was of the same kind. |
| Keep `EnsureRequirements`, and hide the properties above joins, windows and unions | Not built. It has about 5,000 lines, moves sorts through operators, and would have to be read again with each version. |
| **Place sorts and exchanges ourselves** | Chosen. `requirements.rs` has under 100 lines. Every input of every operator is wrapped in an operator that declares nothing, and then gets the exchange and the sort that its consumer asks for. |

This replaced the four avoidances: the CASE around a running minimum, the CASE around a merge join's columns, `IS TRUE` around an equality, and the operator above each union.

## The rules

Each was read in version 56.1.0.

| Rule | State | Finding |
|---|---|---|
| `ExtractEquijoinPredicate`, `EliminateCrossJoin` | On | Needed for hash and merge joins. The binder emits no `IS NOT DISTINCT FROM` between two relations |
| `PushDownFilter` | On | Needed to prune files. It pushes a constant filter below an aggregate without keys, which the binder's `LIMIT 1` prevents. It compares a column's constants in Arrow's order, and the binder compares a bare column only where that is PostgreSQL's |
| `PushDownLimit` | On | Gives a sort its limit. It also limits the preserved side of an outer join, which is right for any order of peers |
| `OptimizeProjections` | On | Needed to read only some columns. Its use of functional dependencies is disabled |
| `JoinSelection` | On | Chooses the build side from estimates, which cannot change a result |
| `EliminateDuplicatedExpr` | Off | Drops sort keys by functional dependencies |
| `SingleDistinctToGroupBy` | Off | Never matched |
| `EliminateOuterJoin`, and all other physical rules | Off | Not needed, and not read |

No rule adds round-robin exchanges any more, so a query on `generate_series`, or on a table with one small file, runs on one core until its first
hash exchange.

## The generator

`tests/analytics/reports.py` stacks groupings, joins, windows, limits and unions on 24,000 rows in three partitions. On a0916a8, 43 of 1,250 of
its queries had a wrong answer. Those that were read came from the limited groups and from the order of peers, and one from a dropped grouping key. It missed
the `lag` with a default, so it now repeats shifts on two windows and also compares totals. Then 176 of 3,800 queries differed on a0916a8. Some have no
window but `lag`, and three have only a wrong order above a join. They were classified by their text, not traced.

An hour of `cargo xtask analytics-test` with fresh seeds on 830891d found no difference, internal error or timeout. 36,406 results were equal on the query
server and 2,107 on DuckDB. The query server refused 4.2% of the expressions and queries, and none of the 13,000 reports. 35% of DuckDB's were refused.
