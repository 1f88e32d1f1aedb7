# Lock recovery

**Problem.** Locks existed only in their owner's memory, so every failover failed the open transactions with 40001, at READ COMMITTED too, where applications do
not retry. A false suspicion on a loaded machine did the same. `docs/internals/page-server.md` has the protocol.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Where is the second copy of a lock? | At the other replica: a round trip or a message for every grant, and it dies in a restart of both. Nowhere, with a new lock and a comparison of versions: a commit that only locked a row leaves no version. | At the client, which has seen the grant anyway. |
| What happens to a session that does not report? | A fence before the first grant: a client that reaches the log but not the new owner would lose all its transactions and leases, and safety would depend on the leader. | It loses its locks in those shards. The log already rejects their epoch. A silent session is still fenced early, which only shortens the wait. |
| How does a commit in flight survive? | The log accepts the previous epoch: it would need a record of which sessions have reported. | The log answers `StaleEpoch` without a record, and the client submits the commit again. No stored record changes. |
| Must a report be exact? | Yes: an owner releases a failed insert check by itself, and a revocation can overtake the grant's reply, so the client cannot know. | It may have extra locks. Two recovered locks may then conflict, and neither holder is granted the row again while the other holds it. |
| Are hand-over chains recovered? | Yes: a late offer could reach the new owner after its successor's, and the next waiter would get the older row. | Only the first link. The others are speculations, which run again. |
| Is the drain still needed? | No. | For planned moves, because a transaction above the limit is not recovered. |

The first design missed that a new owner may never replay a reported transaction's commit, if it started from a later manifest or joined the shard later. Its locks would
stay forever. So the client also tells the owners when a reported transaction has ended.

## Cost

No message or round trip is added without a change of owner. A grant takes one more mutex and 56 bytes in the client. A moved shard grants nothing until every client has
learned the layout, which takes up to one heartbeat interval of 100 ms.

## Directed scenarios

The first scenario held ten of the accounts that the random transactions use. Each of the two planted bugs escaped 1 seed of 8, because no other transaction wrote an affected row, or the late client held
none. The scenario now names the client, the row and the conflicting transaction. The deposed leader's sequence values got such a scenario too: it caught the bug in 8 seeds of 8.

## Outcomes after a fence

A fence discarded the session's outcomes, so a resent commit could only be answered with "unknown". The control state now keeps the sequence and the LSN of each slot. The limit
is a count of sessions and slots and not a time, since the control state has no clock, and every manifest stores it.
