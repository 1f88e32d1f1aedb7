# Old and empty disks

**Problem.** Raft assumes that a node remembers its entries and votes. A restored backup passes every checksum, so damage
cannot be detected, and neither `raft-rs` nor `openraft` handles it.

## The rule

The first design had every vote carry the incarnations that the voter knew, so that a candidate could discard votes of
superseded ones. That needs an order on incarnations, and a table that is replicated beside the log.

Putting the confirmation *in the log* made both unnecessary. Raft's own check that a candidate's log is up to date does the
work: a voter that stored the confirmation rejects every candidate that began its campaign before it. Incarnations can be
random numbers, and a late message of an old incarnation costs only a reset of its replication progress.

Three simplifications looked safe and were not:

| Simplification | Counterexample |
|---|---|
| An unconfirmed candidate may win with a confirmed majority of the *others* | Five nodes. Its earlier incarnation voted in a higher term, and as the leader it then counts its own acknowledgement. |
| A unanimous election needs no addressing | A delayed vote request reaches a node after its rollback. Every node has "voted", although a higher term has committed. |
| The leader counts a peer once any message says it is confirmed | The peer acknowledges while unconfirmed, a later leader confirms it, and its `Hello` makes the stale leader count the old acknowledgement. |

The first and third were found by working through the proof, and the model reproduces the second
(`check-election --omit address-incarnations`). The leader now counts only its electorate and the committed membership.

| Nodes | Highest term | Campaigns | Restarts or rollbacks | States | Result |
|---|---|---|---|---|---|
| 3 | 3 | 2 | 2 | 1,935,337 | safe and live |
| 5 | 2 | 1 | 1 | 663,918 | safe and live |

The five-node bounds are too small for two rollbacks. Those, and membership changes, are covered only by the simulator. The
one failure that the progress check reported was a mistake in the model, which forgot the electorate at the first commit.

## Fitting it to the library

`raft-rs` counts every voter's acknowledgement inside `step`. Options for not counting one:

- Demote the node to a learner. That shrinks the quorum: with two of five demoted, two nodes would commit.
- Undo the commit index after each step. Messages with the wrong index have been generated by then.
- **Chosen:** two ids per member, a voter and a learner, of which the leader uses one at a time. The quorum keeps its size,
  and the library's flow control and its quorum check work unchanged.

The wrapper drives `Raft` directly, not `RawNode`. `RawNode` holds all of a follower's messages until its sync, heartbeat
responses included, and applies only what is on the local disk. The election timer is ours too, since the library draws
from `thread_rng` and the simulator must repeat itself.

**Cost.** With one of three nodes down, restarting a second stops writes until the third returns, even though nothing was
lost. Trusting a disk that looks intact would avoid that, and would lose commits after a silent rollback.
