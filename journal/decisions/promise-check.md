# The promise check

The author of this check wrote none of the code that it checks. `cargo xtask promise-check --seed N` repeats it.

## The promises

| Source | Promise | Part that checks it |
|---|---|---|
| P1 | An acknowledged write survives any minority of the log, and every other node | All but `isolation` |
| P2 | A read at a position returns exactly the committed state, from any engine and tier; no open or aborted transaction reaches a column file | `faults`, `stress` |
| P3 | A read sees its transaction's writes and every earlier acknowledged one | All |
| P4 | A catalog snapshot is refused beyond its staleness limit | `faults`, `stress` |
| P5 | Without the object store, cold reads fail and no answer is wrong | `faults`, `stress`, if the seed draws that fault |
| P6 | A fault costs time, never an answer; service returns without an operator | All but `isolation` |
| `promises.md` | Only the documented errors occur, and only some leave the outcome unknown | All but `isolation` |
| `promises.md` | Unique keys; DDL applies on every node before it returns | `stress` |
| `transactions.md` | The isolation levels | `isolation`, without faults; `stress` |
| `transactions.md` | A detached block keeps its writes, savepoints and locks; an increment is applied once | `features-*` |
| `page-server.md` | After a shard moves, a transaction has its locks or fails | `features-*` |
| `gateway-reads.md`, `reports.md` | A read in the gateway and an offloaded report return what a backend would | `features-*` |
| `sql-compatibility.md` | A sequence with CACHE 1 ascends across nodes and failovers | `features-*` |
| `notifications.md` | Once, in commit order, only on commit, or the listener is disconnected | `features-*` |
| `change-feed.md` | Whole transactions in commit order, from the requested position, on any node | `features-*` |
| `loading.md` | One commit makes all rows visible; an interrupted load resumes | `features-*` |

Not checked here: the loss of unsynced writes, backpressure, a 30-minute scan, the invalidation of slots, a listener's view of the notifying commit's rows,
and reads in the gateway after DDL. They have the simulator or directed tests.

## Method

The fault, stress and isolation tests existed, and got only `--time-limit`. They omit the feed, NOTIFY, loads and the order of sequences,
so `tests/promises` adds one history with all of the new features. Each transaction inserts an event and adds to a counter, as an increment
or in a block that computes the row under its lock. The feed proposes the commit order. It cannot hide an error, because it must equal
the final tables of three engines, a replay, and the order in real time. Each fault starts during a lock of 1.2 to 3.2 s, for which increments wait.

After each history, 21 corruptions of that record must each cause their violation. A history also fails unless the metrics show detached blocks,
reads in the gateway, increments and offloaded reports.

## Results

Development builds, on a shared 32-core machine with a load average of 220 to 340. So the rates are low, a round of faults took up to 150 s, and the machine itself caused failovers.
The runs show safety, not speed. The duration on idle cores was not measured.

| Seed | Build | Part | Faults | Committed | Violations |
|---|---|---|---|---|---|
| 3701 | 7657efe0 | `faults`, without a time limit | 8 combinations, then all nodes killed | 8,604 transfers | 0 |
| 3701 | 7657efe0 | `stress`, without a time limit | Kills and pauses, 3 combinations, all nodes killed | Over 30,000 | 0 |
| 3701 | 7657efe0 | `isolation` | None | 4,294 of 6,000 | 0 |
| 3701 | 7657efe0 | Both feature histories | Process and network faults | 5,733 | 0 |
| 3702 | 7657efe0 | `features-proxied` | 4 rounds | 3,605 | 0 |
| 3703 | With the fix below | Both feature histories | 7 rounds | 6,445 | 0 |
| 3704 | 7657efe0 | `faults` | 1 combination, then all nodes killed | 3,476 transfers | 0 |
| 3704 | 7657efe0 | `stress` | 2 combinations, then all nodes killed | Over 7,400 | **Failed before its check** |
| 3705 | 59579fd7 | `features-direct` | 6 rounds, of which 2 killed a zone | 6,614 | 0 |

Only the histories from seed 3703 on start their faults during a long lock. In these six histories, one of 85 fences followed a refused connection; the others were
timeouts, also of finished `waterline load` commands. So that path was hardly exercised, even when a lock's holder was killed.

**The failure of seed 3704 is unexplained.** After the restart of all nodes, compute-1 stopped logging 2 s after its start, during `initdb`, which then
removed its files. The node refused connections from then on, and the test timed out after 120 s. The other nodes recovered, and compute-0 served clients.
The log has no error or panic, and the kernel reported no out-of-memory kill or segmentation fault. That fits a signal from outside, on a machine whose process ids
wrapped every few minutes, but a silent crash is not excluded: `waterline local` does not record how a node exited. The seed was not run again, and its record was not checked.

## Reading the newest changes

- **The fence after a refused connection had one wrong answer**, [removed_node_keeps_lease](../bugs/removed_node_keeps_lease.md). Locks and commits
  depend only on the fence's log record, but the catalog lease depends on time. No random fault produces it, since the node must be alive,
  cut off and refusing connections. The first directed test passed, because a speculation is validated by the log. It failed with speculation off.
- A node that opens a new session between the last check and the commit of its removal can still get a lease that this DDL does not wait for. That race is older, takes one commit, and was not reproduced.
- Repeated increments: a waiting batch holds no lock and has sent no output, so its next attempt is a later start.
- The call path: a queued fill of the row cache gets the changes since its read when it is inserted, as a descheduled caller would.

No promise in the documents had to be changed.

## After the last fixes

Development builds at a load average of 60 to 120. The whole check takes five and a half minutes.

| Seed | Build | Result |
|---|---|---|
| 91827 | 3088216f | Four parts passed. `stress` reported two errors without a cause |
| 91827 | The same, with the corrected recorder | All five passed |
| 460213 | b30f24c7 | All five passed |

The two errors were logins that were refused while the log had no quorum, which the promises allow. The recorder had labelled every error without a SQLSTATE a lost connection. A second reader confirmed
that, and that a lost connection keeps its label. In the first run, one read of a fenced node's transaction, older than the retention, failed with 58030 for a missing file. It should be 72000 or 40001, and has no test.

The check missed the [late snapshots of repeated increments](increment-convoy.md), which equal a later start, and a [crash in CALL](../bugs/call_reads_freed_statement.md), which its clients do not send.
