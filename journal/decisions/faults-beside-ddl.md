# Random faults beside DDL

**Question.** On 37e69a6, one run of random faults beside DDL ended with a cluster that did not become healthy.

**Method.** The fault test's injector ran on three compute nodes, with one client on each that chose among 17 forms of DDL and
two of DML on four tables and four databases. Each of two seeds injected every kind of fault into a compute node, then 15 random
combinations over all roles, then a crash of every node. The script is not in the repository.

| Check | Result |
|---|---|
| `status --wait` after each of the 48 rounds | Passed |
| Statements that succeeded | 921 and 776. None failed with an internal error, and no client hung |
| `pg_dumpall --schema-only` of the three nodes | Equal |
| `verify`, with recomputed indexes | Passed |

So the failure did not recur, and its cause remains unknown.

**Without faults** the same clients showed `bugs/concurrent_database_creation_restarts_node.md`. In runs of 40 s:

| Statements | Nodes | Succeeded | 40P01 |
|---|---|---|---|
| All but those on databases, before DDL could start again | 3 | 313 | 34 |
| The same, afterwards | 3 | 491 | 19 |
| The same, afterwards | 1 | 1,047 | 18 |
| All but CONCURRENTLY, TRUNCATE CASCADE and a lock upgrade | 3 | 579 | 0 |

The remaining deadlocks were not classified, and are more frequent on three nodes than on one. Twice, once on one node and once
on the earlier build, TRUNCATE CASCADE failed with XX000, "tuple concurrently updated" or "deleted". On stock PostgreSQL the same clients
got the former 6 times, and 40P01 825 times, beside 27,259 successes.
