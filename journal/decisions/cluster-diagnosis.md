# Diagnosis across nodes

`pg_blocking_pids` returned `{0}` for a blocker on another node. The operator had to connect to each node and guess the session.

| Option | Outcome |
|---|---|
| Extend `pg_stat_activity`, `pg_blocking_pids` and `pg_terminate_backend` to the cluster | Rejected without a trial. Each node starts its session numbers at random, so two nodes can have the same pid and a signal could end the wrong session. Monitoring agents that poll each node would also count every session once for each node, and stall for a paused one |
| Read the page servers' wait graph | It names transactions, and only their node knows the session. It has no table lock unless the reporter has sent it |
| Functions in the `waterline` schema that name the node, and ask each node in a peer session | Chosen. Nothing is stored or sent until one is called |

The peer session takes the caller's role, so PostgreSQL checks the privileges, revoked grants on its view and functions included.
The node also asks itself in a peer session, which leaves one code path. Each node returns its participants and its edges, and the caller
joins them. A peer session that holds or awaits a table lock stands for its client, because that is the session to terminate.

The cost is one login for each node and call. It was not measured.
