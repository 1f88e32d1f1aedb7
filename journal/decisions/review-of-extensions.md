# Review of library calls, unique workers, database rules and the purge of children

A model that did not write them read [library calls](library-calls.md), [unique workers](unique-workers.md), `migrate/database_rules.rs` and the purge of inheritance children, and ran these cases.

| Case | Result |
|---|---|
| One script on b3081022 and on this build: PL/pgSQL, `pg_stat_statements` and `pg_prewarm` preloaded, `auto_explain` loaded later, parallel mode, `postgres_fdw`, `dblink`, `file_fdw`, `hstore`, `pg_trgm`, `bloom`, `pg_buffercache`, the `spi` modules, `pgoutput` | The output differs only in that `autoinc` and `tcn` work. Both builds refuse `pageinspect`, `amcheck` and `pg_prewarm` as extensions |
| SIGTERM and SIGKILL of the supervisor, SIGKILL of a dynamic worker, restarts of both compute nodes, of page servers and of the log, a cold term row | One node ran the workers after each |
| Workers that commit DDL, NOTIFY, temporary tables, advisory locks, ANALYZE or logical messages; a paused node with open DDL | No error; the replaced worker's DDL did not commit |
| A pause between the lock and the update of the term row | **Broke:** [no worker committed any more](../bugs/stale_supervisor_ends_successors_term.md) |
| A cluster of b3081022 with one new compute node that runs workers: DDL, eviction of the term row, a restart of the old compute node, `verify` by the old program, a downgrade | Held |
| Names with quotes, backslashes and `"PUBLIC"`; chains of grantors; an empty ACL; quoted `search_path` elements; read-only, timeout, `role` and encoding settings; a new owner before the cutover | Held |
| `dynamic_library_path` and `session_preload_libraries` | **Broke:** [the target was unusable](../bugs/migration_copies_library_settings.md) |
| Another time zone before the cutover | **Broke:** [the earlier one stayed](../bugs/cutover_keeps_time_zone_of_start.md) |
| A purge of a renamed, truncated parent with several levels, several parents, an unlogged child and a foreign table between two levels | Held |

**The term row stays ungated.** b3081022 reads the table of nodes only under the key prefix 0 and at the key 2, and its other roles treat the row as any other.
A gate would leave the workers of new nodes unfenced during an upgrade.

**Open.** If the source resets a setting that `start` has copied, such as `timezone`, the target keeps it. A worker that ignores SIGTERM and never commits stops its own node from beginning another term.
No library outside PostgreSQL's distribution was tried, apart from those of the tests.
