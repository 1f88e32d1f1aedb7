# LISTEN and NOTIFY across compute nodes

**Problem.** PostgreSQL's notification queue is local to one server, so the statements were refused. Five of 18 public programs that were tried
need them, among them three job queues.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Transport | An attachment of the commit record. The log gives the order, the atomicity and the failover. Savepoints and discarded speculations need no code of their own | Messages between gateways lose a notification when the sender dies after its commit. A table of notifications writes, tiers and deletes each one |
| Reading | One filtered feed for each node with a listener, from a follower | The leader's stream for row caches may skip a range, and would burden the leader and the nodes without listeners |
| Where channels live | In the gateway. A backend changes them through the sessions socket at a commit, which also serves dedicated backends | Carrying them in each dispatch costs every statement, and reports a LISTEN only at the end of a pipeline |
| Other client encodings | The backend sends a table of up to 128 characters from PostgreSQL's own conversion | Converting in a backend makes delivery wait for one. The price is that multibyte encodings receive only ASCII |

**LISTEN at the commit.** The backend takes a read position, registers the old and the new channels, commits, and then removes those of the
other outcome. Registering after the commit would lose the transaction's own notifications whenever the feed is faster.

**Notifications before ReadyForQuery.** Clients poll with `SELECT 1`, and expect their own NOTIFY with its reply. The feed is behind the
acknowledgement, so a listening session fetches a read position and waits for the feed, before and after each transaction.
Without the first wait, UNLISTEN would discard a notification that PostgreSQL had already delivered.

**DDL.** A node applies another's DDL after the log has committed it. The feed waits for the local catalog before it delivers such a commit.

**Cost without listeners.** No request, no log byte and no task. A dispatch and a commit request grow by one byte each in shared memory.
UNLISTEN and DISCARD ALL of a session without channels, which connection pools send, make no request.

**Measured** with a development build on a busy 32-core machine, as the medians of three series of 500:

| Operation | Time |
|---|---|
| NOTIFY on one node until its arrival on another, including the commit | 2.9, 3.6 and 5.3 ms |
| `SELECT 1` in a listening session | 0.66, 0.60 and 0.88 ms |
| `SELECT 1` in another session | 0.15, 0.20 and 0.17 ms |

A transaction with 50,000 notifications committed in 0.09 s, and one with 500,000 in 1.0 s. procrastinate ran 1,200 jobs once each, with a worker
on each of two nodes, polling set to one hour, and two kills of the log leader.

**What the comparison with PostgreSQL found.** The first version read `client_encoding` before the commit had undone SET LOCAL. `pg_notify`
pinned its session, as volatile built-in functions do by default.
