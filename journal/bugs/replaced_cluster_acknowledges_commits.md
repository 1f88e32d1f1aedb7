# A restore in place lost acknowledged commits

## Problem

Beside a running cluster with three intact log nodes and a stopped transcoder, a restore in place from another configuration
succeeded and kept 0 of 500 acknowledged commits. It probed only its own configuration's addresses. An old cluster that
could not reach the bucket also went on acknowledging commits.

## What failed

The first fix wrote a marker and waited 3 s, while every node polled for it once a second. Three more bugs followed, for
paused and slowly starting nodes, and each added a timeout. The entry then claimed that no fix exists, because destroyed
machines look like partitioned ones. The wrong premise was that the restore must succeed in that case. It can refuse, since
`--from` recovers the same data and replaces nothing.

## Options

| Option | Why not |
|---|---|
| A lease from the bucket | It stops writes in every long outage of the store, and still discards the commits of an intact log |
| Durable retirement, one machine after another, with a marker in the directory | The documented procedure moves the directory aside. An operator who is refused on log-0 moves it back, and the retirement is stale. A later run on log-1 then counts two of three beside a working majority |
| The same, and every start waits for the bucket to cancel it | Correct, but two restarts of log nodes in one outage of the store would stop writes |
| **Holds that count only while they overlap** | Chosen. A killed or refused run leaves nothing to undo. The runs must be concurrent |
| Members in the manifest | A membership change would wait for a fold, and a stopped transcoder is the case at hand |
| Trusting the new configuration for buckets of formats 1 to 3 | That is the original bug. They are refused, and `--from` restores them |

`crates/columnar/src/manifest/registry` has the argument. The registry's version numbers order the holds in place of a clock. A
hold extends only to a version that its run has read, because a put can take effect after its sender has died.

## Wrong guesses

- An unregistered node first only discarded messages. Two empty nodes then never heard the third, and the override made them
  found a new log. Such a node now does not vote either.
- The simulator's new scenario repeats membership requests, and found an older bug: a node that was elected before it learned
  of its own committed removal panicked in raft-rs at its next sync. It now steps down.

## Cost (counted)

- Removed: one HEAD a second from every node, 3 s in each restore, and the delay of up to 5 s after a leader's start or pause.
- Added: a LIST and a GET for each start of a log node and each election, a PUT if something changed, and two PUTs for a
  membership change. A restore on one machine makes three PUTs. Commits make no request.
- In an outage of the store, a restart of the whole log, a start with an empty directory, the override and membership changes wait.
- Lost machines and buckets of formats 1 to 3 need a copy, which keeps one position and no pins.

## Assumptions

The registry keeps one location for each name, as the leader keeps one incarnation. Keeping all would make a restore in place
impossible once two machines have been replaced. A node that returns to a former location was [handled later](restore_trusts_wrong_location.md). A log
node whose configuration names another bucket finds no registry there, and is treated like one of a new cluster.

## Tests

`tests/operations/regressions/test_replaced_cluster_acknowledges_commits.py`, the registry's unit tests, and `waterline-sim run --scenario restore`.
Of 100 seeds, 56 restored under faults and 44 after the recovery, with 406 refused runs and no failure. The simulator catches a vote
before the registration and an unrecorded membership. It does not run the restored cluster.
