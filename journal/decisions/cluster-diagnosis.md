# Diagnosis across nodes

`pg_blocking_pids` returned `{0}` for a blocker on another node. The operator had to connect to each node and guess the session.

| Option | Outcome |
|---|---|
| Functions that take a node's name, as in eb8734ee | Needed while two nodes could have the same session number. Each node now has its own range, and existing tools call the built-in functions |
| Extend `pg_stat_activity` and `pg_locks` to the cluster | Rejected without a trial. Monitoring agents that poll each node would count every session once for each node, and stall for a paused one |
| Read the page servers' wait graph | It names transactions, and only their node knows the session. It has no table lock unless the reporter has sent it |
| **The built-in functions and two new views ask each node in a peer session** | Chosen. Nothing is stored or sent until one is called |

The peer session takes the caller's role, so PostgreSQL checks the privileges, revoked grants on its views and functions included.
A signal uses only built-in functions, so it also reaches a node of the previous release.

`pg_blocking_pids` asks the other nodes only if the wait involves one. Each returns its participants and its edges, and the caller joins them.
A peer session that holds or awaits a table lock stands for its client, because that is the session to terminate.
One statement reuses the result for 200 ms: a call for each row of `cluster_activity` must not log in each time, and a PL/pgSQL loop must see changes.

Process ids are not unique, so the views hide those of other nodes. Otherwise `pg_terminate_backend(pid)` could end an unrelated local process.

The cost is one login for each node and call, in turn. It was not measured.
