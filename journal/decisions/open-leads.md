# Leads that have no test

Models that tested the core, the connectors and the operator's tools reported these beside their finds. None is confirmed as a broken promise.

| Lead | Evidence |
|---|---|
| A contended UPDATE of 27,000 rows took 156 s without faults, and a DELETE of 9,000 rows 175 s | Seen in the check of the promises, on a development build at a load average of up to 260. Untraced |
| Compute nodes without a fault were fenced three times, which failed 93 transactions | The same runs. Starvation is likely and unproven |
| `wait_for_deferred_commits` is not repeated after CREATE INDEX CONCURRENTLY readmits writers | Read |
| A superuser's writes to the tables of `information_schema` stay on one node, and end with its restart | Seen |
| `pg_try_advisory_lock_shared` passes another node's queued exclusive request | Seen |
| A CALL that only uses `nextval` commits under a lost advisory lock | Seen |
| With `client_min_messages = debug5`, notices reach other sessions | Seen |
| `EXPLAIN ANALYZE EXECUTE` of SELECT INTO TEMP fails with 0A000, and an internal alias of `pg_sequence_last_value` with XX000 | Seen |
| The query server answers an ambiguous name in a nested LATERAL, where PostgreSQL gives 42702 | Reported without a script |
| An expression index lost its planner statistics after a purge of statistics | Seen once |
| A configuration file that a node cannot read revokes no token | Read |
| A resumable index build delays the collection of every table's files, which `waterline purge` does not mention | Read |

## Corrections of the external checker

The checker of the promises that is kept outside this repository needs three, or it reports false violations.

- A register's versions must continue across phases. Otherwise it reports `stale_definition` and `value_returned_twice`.
- A `get_changes` call that cannot advance its slot returns its changes with a warning, and the next call may repeat them.
- A slot is invalidated only at the first truncation after an outage, so the check must wait for that.
