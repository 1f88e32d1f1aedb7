# One position per query through a stateless catalog

**Problem.** Iceberg engines load each table separately and send no query id. With a catalog that advanced after every
load, all six engines tried (DuckDB, PyIceberg, Polars, ClickHouse, Sail, Trino) mixed positions in a two-table join, and
two did so in a self-join.

| Option | Result |
|---|---|
| Snapshot history with shared timestamps | Only DuckDB selects by time, and it mixed positions with its clock 2 s ahead. |
| Position in an OAuth token | Trino 434 reuses the token across queries. |
| Position in the `prefix` that `/v1/config` returns | All consistent. Chosen as the default. |
| Position in the namespace | All consistent. Chosen for servers that call `/v1/config` once, and for history. |

The position is in every path, so the catalog keeps only caches, and a standby metadata node serves as well as the active one.

**Staleness** uses one monotonic clock. The catalog polls the log's read position and remembers when it asked for each commit
LSN. A process that has just started has no old sample, so it refuses until its newest manifest covers a sample of its own; an
attach waits up to 8 s for that. Wall-clock times in the manifest would avoid the wait, but a skewed clock could then serve stale data.

## Mistakes

- The first version resolved an attached position with the manifest reader's "a manifest that covers L". The fold after L
  also covers L, through LSN filters that Iceberg engines cannot apply. A guard turned that into a 400 instead of a wrong answer, and
  the test that loads two tables across a fold found it. The catalog now takes the first manifest that reaches L.
- One lease was first taken to cover all later positions. That is false below the retention floor, where only pinned
  positions survive. Reads of history now lease their exact position.
- The test of added columns' defaults passed at first without exercising them: the compactor had already rewritten the
  files. It showed when Trino 434 accepted a table that it should have refused. The test now runs with no compactor.

## Defaults of added columns

Version 2 cannot express a default for old rows, so engines would show NULL. Rewriting the files costs the whole table. A
constant identity partition could carry the value, but delete files are scoped to one partition and ours span files of every age. So a
table that still has such files is served as version 3 with `initial-default`, as if just upgraded, and keeps its version 2 delete files.
DuckDB 1.5.5, PyIceberg 0.12, Polars 2.2 and chdb 4.6 return the default, also under filters. Trino 434 refuses the table.
