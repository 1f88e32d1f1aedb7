# Review of the log's half of lock-free commits

A model that did not write [the mechanism](lock-free-commits.md) read it, and ran it with an exact ledger. 13 to 17 clients on two compute nodes sent increments, replacements, reads and read-modify-write blocks
to three rows. Each read had to cover the acknowledged sum, and the final balances had to equal it. The clusters ran on 4 cores of a machine with a load average of 120 to 320.

## What broke

Both bugs cost time and no data, and both were at the boundary with backpressure: [paced increments starved](../bugs/paced_increments_starve.md), and [paced hand-overs aborted](../bugs/paced_hand_over_aborts_successors.md).
One run of each build, side by side, with a log of 8 MiB, PUTs delayed by 1 s and three writers of large rows. Counts are for the 28 s of pacing. The fixed build was unoptimized, and the fixes were not measured separately.

| | Before | After |
|---|---|---|
| Increments | 220 | 673 |
| Waits for a mark, and their timeouts | 326, 293 | 619, 195 |
| Replacements, blocks | 158, 110 | 210, 138 |
| Inserts of the large rows | 539 | 468 |
| An increment's 90th percentile, over the whole run | 2.0 s | 0.5 s |

A wait still times out if the holder's own commit is delayed for over 100 ms.

## What held

In each case no row differed from the ledger. `waterline_log_marked_rows` returned to 0 wherever it was read, which is all but the run with eviction.

| Area | Tried |
|---|---|
| Backpressure | Pacing, a fold that never ends, and refusals with 53100 |
| The cache of rows | ADD COLUMN with a default, a rewrite, TRUNCATE, VACUUM FULL, a key change, DELETE and reinsertion, transactions of 20,000 rows, tiering with eviction, and a cache of 8 MiB that other updates overwrote |
| Faults | A killed, paused and isolated leader; a lost quorum; a paused compute node, also during an election; a killed page server |
| Settings | Twelve changes of the leader among log nodes with random values of `lock_free_commits` |
| Memory | An UPDATE of a million rows left 4,096 marks, and the leader's memory did not grow |
| The filter | The schema changes above with six page servers, restarts of them, and `request_batching = "always"`. Without that setting a local cluster does not filter |

By reading only: attached files and `restore-table` never replace a row, a purge changes no live row, and the cache compares full keys.
Waiting commits are bounded by their count and by 1.2 s, but not by their bytes. No test fails if a deposed leader answers a session that it never saw. It would reply that the session is fenced, which fails a transaction and loses nothing.

## The early fence stays

After an election, a session that blocks lock-free commits is fenced after 0.6 to 0.9 s of silence. In about 30 elections on the overloaded machine, twelve of them after a lost quorum, only a compute node
that had been paused was fenced. The backup heartbeat covers a busy process for 1.5 s. Without the early fence, the loss of one machine with the leader and a compute node would send hot rows to exclusive locks for 2 s (computed).

## Changed tests

Two unit tests of the previous list of increments went with that list. The test of `NewestRows` covers its look-ups, and no chunk is retained now. `an_aborted_commit_leaves_none_of_its_rows` lost one assertion
about that list, and keeps those about the rebased rows.
