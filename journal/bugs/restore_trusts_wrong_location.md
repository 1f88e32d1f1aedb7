# A restore retired a log node at a location where it did not run

Found by a model that tested the member registry.

## Problem

A file in the data directory told a node that the registry had its location, so that it could rejoin without the bucket.

- A node moved, and returned to its former directory while it could not reach the bucket. A restore then held the abandoned
  location and one other node, and succeeded. The old cluster went on acknowledging commits.
- A location at which a node had registered but never joined the log was enough to retire it.
- A node with an empty directory had no file, so it did not rejoin in an outage of the store, and the next failover stopped
  commits. That was a regression.

## Options

| Option | Result |
|---|---|
| Keep every former location | No restore in place after two machines have been replaced |
| No start without the bucket | Two successive restarts in one outage stop writes |
| A location in each membership entry | A second encoding of memberships and checkpoints |
| **A hash of the location in the incarnation** | Chosen. The membership already has each node's last confirmed incarnation |

The leader confirms an unregistered process only at the location of the node's last confirmed one. The registry marks a new location
until its process is confirmed, and no hold counts meanwhile. The file is gone.

## Cost (counted)

A LIST and a GET more for each start of a log node, a PUT more for each new location, and a byte in each message between log nodes.
An incarnation keeps 44 random bits. Two locations share a hash with a probability of 2⁻²⁰, and then behave as before this fix.

A restart of a majority at once still waits for the store, which it did not on cd63ffc. Those nodes cannot tell it from a return of
retired directories. A trace in the directory would not survive a snapshot of the disk.

## Tests

`tests/operations/regressions/test_restore_trusts_wrong_location.py` and `tests/log/regressions/test_log_restart_needs_object_store.py`. The
simulator runs the leader's rule, but moves no node.
