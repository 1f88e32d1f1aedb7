# Failover and backpressure

## Timeouts

**Problem.** A failover should pause commits for under 3 s, but a needless change of lock owner fails transactions, and
processes on a loaded machine stall for a second or more.

One timeout cannot serve both. A killed process refuses connections, while a slow or paused one still accepts them in the
kernel. So a missed heartbeat triggers a connection attempt: a refusal means failover at once, and anything else waits for
the long timeout. Time is counted in ticks that the observer has processed, so its own stalls blame nobody.

Clients first resent after 700 ms. That duplicates large intents just when the leader is overloaded, and after a silent
failure each round of retries waited on the dead node again. They now keep waiting while they ask all nodes who leads.

## Planned moves of lock owners

The first rolling restart under load failed four commits with "locks were lost". Options:

- Lock again at the new owner and resubmit if no version has changed. Unsafe: a commit that only held a lock leaves no
  version, so a deleted parent could gain a child in between.
- Refuse new transactions at the old owner until the others finish. Two transactions that each hold one draining shard and
  need the other then wait for the timeout, and one idle transaction blocks its shard for everyone.
- **Chosen:** the owner keeps serving, and closes a shard at a moment when nothing is locked in it. A closed shard has no
  holder, so nothing can delay its move. The same test now fails no commit.

A row that is locked without a break never gives that moment. Its shard is moved after 10 s, and its holders get 40001.

## Refusals must take no space

A refused commit was first logged as an abort, because a delayed copy of it could otherwise be admitted later. In a long
outage those aborts alone would fill the disk: the test saw one entry for each of 500 refusals. A first attempt has no
other copy, so it is now refused without a record and the client releases its locks itself. Resends and intents still log
an abort.

## Where to truncate

A snapshot of the newest state would be simplest, but a node that is repaired from it would lack the records between the
restart position and the snapshot, which exist nowhere else but on the other log nodes. So each node keeps candidate
checkpoints in memory and truncates only at one that the restart position has passed. The price is that a restart replays
the whole retained log.

## A removed node kept its readers

A removed log node never campaigns, so it never forgot its last leader, and it answered fetches with empty batches for as
long as it ran. A page server that read from it stalled. The membership test missed this because it stopped the node right
after the removal, and the simulator because its readers choose a node for each request. A node now forgets a silent leader
whether or not it can campaign.

## Replay lag

A page server whose replay was stuck still sent heartbeats, so it kept its shards, and every commit's locks on them stayed
held. The test makes one replica wait for a paused transcoder. Heartbeats already carried the applied position, so the
leader now compares it with its own committed position 0.5 s and 2 s earlier. Lag in LSNs would mean nothing at an unknown
rate.

- Slowing writes for any lagging server would let one stuck replica stop the cluster. Only an owner that still advances
  slows them; one that does not is failed over.
- Both replicas stall together when a transaction fits on neither disk. The first to recover would then take every shard and
  fail the other's transactions, so a successor must have been current for 10 s.

## The transcoder's disk

Metering all writes by the staged bytes, as for the other disks, does not work: a transcoder that was down meets the whole
backlog at once, and undecided intents cannot be folded away. So there are two rules. The leader keeps the undecided intents
under 70% of the budget at every position of the log. The transcoder stops reading at that level while it holds committed
ones, which a fold frees.

## Not built: starting during an outage of the object store

A page server could start from a log node's checkpoint instead of the manifest. It would then know only the rows in the
retained log. It could not check one insert, which needs the files' key bounds, or read one customer, so it must not take
locks from a replica that can; and with no such replica the main job stops anyway. A compute node builds its catalog by
scanning tables whose rows are in column files. Both need a durable local copy that is proven current (layers, resident
tables and the manifest), which is the design that `page-server-store.md` rejected.

## A dead process behind a tunnel

Between machines a killed leader cost 1.2 s, which is the timeout for a silent one, against 0.2 s on one machine. Our guess,
not confirmed there, is that the tunnel accepted the probe's connection on behalf of the dead process. A probe now also
counts a connection that is closed without a byte.

## Under a second for an unresponsive node

The long timeouts above paused commits for 1.3 to 2.2 s. They are now 0.6 s for a page server and for a session that blocks a row, and
0.5 to 0.7 s for the leader. [The lock convoy](lock-convoy.md) has the rules that replaced those for replay lag. Two things keep
the short timeouts from firing falsely:

- A separate thread repeats a busy process's heartbeat for up to 1.5 s, on its own connection.
- Locks move only to a server whose own heartbeats kept arriving, so a fault at the leader moves nothing.

| What went wrong | Fix |
|---|---|
| A paused follower stopped its page servers' replay for 1 s (by reading). | An idle fetch ends after 100 ms, and the reader gives up after 300. |
| With a paused leader the election took 0.6 s, but the slowest transaction 1.56 s. Readers that the leaderless followers refused waited on the paused node. | They skip a node with an overdue status request: 0.63 and 0.67 s. |
| A server that had just timed out was still the preferred successor, so its shards began to drain back. | A successor must be responsive. |
| Two set-ups of the partition tests lost their locks on a heavily loaded machine. 27 repetitions did not. | Both suspects were changed: a repeated heartbeat from a server's start could overtake a newer one, and the tests' proxies stalled, for 0.32 s in the repetitions. |

One run each, development build, at a load average of 115 to 150, with exactly the acknowledged rows afterwards:

| Conditions | Slowest `place_order`, s |
|---|---|
| Closed loop, about 16,000 a second; a 10 s pause of the leader, a follower, a page server, the transcoder, the metadata service | 0.74, 0.32, 0.57, 0.11, 0.15 |
| 12,000 a second on a warm history; a 60 s pause of the object store | 0.83, at an unchanged rate |
| 3,000 a second through proxies that delay each chunk by 1 ms, 1% of them by 5 ms and 0.1% by 100 ms; three times 20 s | 0.29, 0.56, 0.39, with no failover |
| The same, with a 3 s partition of the leader, a follower, a page server | 0.83, 0.28, 0.96 |

A returning follower now has 4 appends in flight instead of 64. The guess is that 64 MiB on the leader's link caused the pause
of 0.9 s between machines. One machine cannot show that.

## A failed sync

Recovery read the last segment and synced it. After a failed write-back Linux keeps the pages as clean, so both succeeded and the node
acknowledged an entry that no disk held. A test with an ext4 image on a full tmpfs lost that entry. Dropping the cache is only advisory,
so recovery writes the last segment and the state files again before it reads them.
