# Review of offloading

A model that did not write the feature read it, and compared about 80 statements with and without the query server.

| Tried | Outcome |
|---|---|
| Subqueries that the planner removes | [Leak](../bugs/offload_skips_privileges.md) |
| Failing conditions above row security and barrier views | [Leak](../bugs/offload_failure_reveals_hidden_rows.md), but only with a subquery in the policy |
| About 120 time zones, from 1900 to 2060 | [Two differed](../bugs/offload_uses_other_time_zone_rules.md) |
| Unused windows and `CASE` branches | [Both differed](../bugs/offload_mishandles_unused_expressions.md) |
| Joins without an equality | [Quadratic](../bugs/offloaded_range_join_is_quadratic.md). The timings are noisy: one local run also hit the timeout |
| `UNION ALL` without `ORDER BY` | The branches come in another order. Documented |
| A `WITH` query with ties that is read twice | Equal. The guess that it is computed twice was wrong |
| Empty groups, grouping sets, correlated subqueries, NULLs in `IN`, `char(n)`, collations and `numeric` scales, on files with later updates and deletes | Equal |
| Own writes in detached blocks, a pipeline and a procedure that commits; `REPEATABLE READ` | Correct |
| Waiting for another node's `LOCK`, `ALTER TYPE` and `TRUNCATE` | Correct |
| TLS | Offloaded |

Not tried: a query server that is cut off from only the page servers, the choice of a generic plan, and the order of equality joins.

The tests that turn offloading off all test the local scan, and their assertions are unchanged. A search of the tests with 100,000 rows or more found none
that an automatic `ANALYZE` would fail.
