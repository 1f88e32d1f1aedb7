# Review of incremental reports

A model that did not write them read the code, and compared offloaded with local results as text, on tables of 50,000 to 400,000 rows. The range counters showed which
steps used entries. No result differed.

| Tried | Result |
|---|---|
| Empty groups and tables, sums of NULLs, `avg`, `FILTER`, `HAVING`, extremes, display scales, NaN, infinities, overflow in a replaced row | Held |
| Time zones, parameters, enum labels, defaults, type changes, a dimension's update and `TRUNCATE`, `DROP` and `CREATE` of one name, a second database | Held |
| Row security by `current_user` and by a setting | Held. A policy with a subquery got no entries |
| Joins on `smallint`, `numeric`, `char`, float, interval and `uuid` keys; composite, deferrable and replaced primary keys; key changes; both sides in one transaction | Held |
| `now()` and `current_date` in both directions, old snapshots, `read_lsn`, `read_time`, a transaction's own writes | Held |
| A load, updates of whole tables, eviction, purges beside a paused query server, killed and emptied page servers | Held |
| All page servers down | [A repeated report failed](../bugs/repeated_report_needs_page_servers.md) |
| 12 reports in 256 MiB | [Deltas exceeded the budget](../bugs/concurrent_deltas_exceed_memory_budget.md) |
| The test of row security | The restricted role's rows were too few for entries. It now waits until each role has used them |

Open:

- `waterline purge` of any table is a gap for every plan, so each report has a first run again.
- The states of first runs and the rows that deltas join are outside the memory pool. The cache's own limit is enforced only between background rounds.
- With an underestimated number of groups, a plan's ranges exceed its limit, and its first run is wasted every 15 minutes.

Read but not run: how long erased values stay in memory, and the page server's list of writes beyond what the comparisons use.
Not tried: `restore`, which requires stopped nodes, and two query servers that both have entries.
