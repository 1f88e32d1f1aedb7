# Review of the wider offload, the change cache and the report queues

A model that did not write them read the code and compared offloaded with local results on small clusters.

| Tried | Result |
|---|---|
| 322 random steps on two tables: updates, deletes, key changes, `TRUNCATE`, rewrites, rollbacks, folds, evictions and older snapshots | No difference |
| About 9,000 sums of a balanced ledger under two writers, about 1,000 of them offloaded by the first compute node, across folds, a paused and a killed query server, and a killed page server | Every sum was 0, with no duplicate key and no error |
| 54 statements with subqueries: order, views, row security, column privileges, outer references, rescans, recursion, `FOR UPDATE`, volatile functions, errors in unread rows | No difference, also as a restricted role and with nested loops only |
| About 670 statements on edge values, 300 of them offloaded: patterns, JSON, casts, 128-bit division, output styles and time zones | No difference, except for which of two equal numerics `DISTINCT` keeps |
| The last two with a query server of b3081022 | The same |
| One float sum in two subqueries | [Rows were lost](../bugs/offloaded_float_sum_differs_from_itself.md) |
| Holders of row and table locks while the only slot is in use | They did not pause, but [a function's workers did](../bugs/lock_holder_waits_for_paused_workers.md) |
| Holders of advisory locks | [They paused despite a waiter on another node](../bugs/advisory_lock_holder_waits_for_report_slot.md) |
| A slot holder that waits for a query server | [It kept the slot](../bugs/report_keeps_slot_in_query_server_queue.md) |

Refusing only equal float sums would keep more statements offloaded. But two computations of one sum can differ in their text, so the rule counts the queries that have any.

The yield to transactions is outside `waterline.max_report_wait`. On saturated cores, 2.4 s of CPU time took 6 to 13 s without any wait for a slot.

Not tried: a purge, `pg_dump` and `COPY` beside full slots, a client that does not read, a FATAL error in a slot holder, and the planner's row counts.
