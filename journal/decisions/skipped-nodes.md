# Binding the nodes that DDL skips

## Problem

DDL takes its locks and applies its change through a session on each other node, and skips a node that does not answer. Only
LOCK TABLE and scans inside DDL also locked the table in storage, and the log compared only the written tables' descriptors.
So a node that restarted during `RENAME; CREATE; INSERT ... SELECT; DROP` committed a row that was lost, and a resumed node
committed under a revoked privilege or a replaced function. Eight of the first nine tests in `tests/ddl/test_skipped_nodes.py`
failed on that code.

## Options

| Option | Why not |
|---|---|
| The log rejects every commit below the newest schema position | Healthy nodes lag by a round trip, so each DDL would fail unrelated commits. Resubmitting them needs the backend's table locks until the commit is durable, and breaks chains of hand-overs. |
| Fence the skipped node's session | A node that is only slow or draining would get 08007 for its commits in flight. |
| Fail the DDL if a node lacks its locks | A restart of any compute node would discard hours of an index build. |
| Track which catalog rows each transaction used | PostgreSQL has no hook on its system caches. |
| **The commit names the nodes that took part (chosen)** | |

None of the others was built. The log keeps one position for each session, and a commit carries the position that its node had
confirmed when the transaction began. By count, a transaction pays two shared-memory loads, one LSN in its commit request and
one comparison at the leader, and no request. A DDL statement on an existing table pays three more round trips for the lock in
storage, and its commit three more.

That rule alone turns a stale statement into 40001, and leaves 42P01 for a new table. A 0.5 s lease removes both in the usual
case. It has a process of its own, because the launcher reads system tables, and a failover of their page server would otherwise
stall every statement.

LOCK TABLE without a catalog change must fail a skipped node's writers too: they wait at the page server, but with a snapshot from
before the wait. Publishing a history entry for it would have failed every speculation in the cluster, so it only marks the sessions.

## Found on the way

Each has a test that failed before its fix.

- A duplicate was accepted just after ADD UNIQUE on another node. The index is filled without row locks, the node applied the change
  without its gateway seeing the position, and a lagging lock owner found no entry. The test for an XX000 beside that statement
  showed it at once. That XX000 no longer occurred once speculation had left the executor.
- GRANT takes no table lock, and its `pg_class` row overwrote the `relhasindex` that an uncommitted CREATE INDEX had set in place.
- DROP looked for dependent objects before it waited for other nodes, and so orphaned an uncommitted view or table.
- A reader's older sequence state could replace the page that ALTER SEQUENCE was about to copy.

## Every lock mode

These fixes were first made in 6f70970, whose speed changes were left out.

Only row locks met a missed SHARE lock, and only ACCESS EXCLUSIVE had [a key that readers probed](remaining-caveats.md). So a statement that
changed no row, an INSERT into a table without a key, a weak LOCK TABLE, and anything on a view or a partitioned table did not wait.

A second probed key would not do, because a probe conflicts only with an exclusive lock and SHARE has several holders. But the seven row lock modes
conflict exactly as seven of the eight table lock modes do, with the increment as ROW EXCLUSIVE. So each relation has one key, by OID, which
DDL always locks and a node that may have missed a lock locks for DML too. SHARE UPDATE EXCLUSIVE takes a second key. The page servers did not change.
By count, a SHARE lock costs two more lock requests and a read of the registry, and DML on a healthy node nothing new.

The opposite pair remained: a block that had only read never reaches the log, and committed although DDL had skipped its node and passed its lock.
Its node now fails that COMMIT.

The page servers' table locks and `RequireUnwritten` are probably redundant now: no cluster test reaches the latter. They were left in place.

Two more bugs were fixed there. A statement that began under a missed TRUNCATE could reach the table between that commit and its node's
applying it, and use the old storage. And TRUNCATE, DROP TABLE and CREATE INDEX under the session's own cursor failed with 55006 without
the wait for other nodes' transactions that PostgreSQL makes first.
