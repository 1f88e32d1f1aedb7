# A library's background workers run on one node, fenced by a row

**Problem.** Every compute node started each static worker, and extensions assume that there is one ([bug](../bugs/pg_cron_runs_on_every_node.md)).
Nothing in a worker's registration says whether it serves the database or the node. Running a node's collector once loses statistics, while running a scheduler twice
corrupts data, so unique is the default and `waterline.node_local_worker_libraries` lists the exceptions. The unit is the library, because its workers share memory.

| Who starts the worker | Verdict |
|---|---|
| A wrapper around its entry function that waits for a lock | A worker that exits with status 0 on SIGTERM is never restarted, so its node could not take over again. A launcher that ends after starting its children would release the lock |
| **A supervisor that registers it dynamically** | The postmaster's restart rules stay, and `TerminateBackgroundWorker` ends it for good. It costs one process for each library |

| Fence | Verdict |
|---|---|
| A lease by the clock | A paused node commits after it has expired |
| The proof of the supervisor's lock in each commit, as for advisory locks | Covers a lost lock, but not one that is released by the supervisor's exit while a worker's commit is on its way |
| **A term number in a row, share-locked by each commit** | The takeover is an update of that row, so the log orders the two. It costs a worker one lock request for each commit |

The term travels in the unused upper bytes of `bgw_flags`, which the postmaster copies. A table in shared memory would race with the child's start, and `bgw_extra` belongs to the library.
The row is in the system table of nodes, under a prefix that no earlier build reads, so the fence works before an upgrade is finalized.

A node that is cut off stops its workers after 10 s, although another may take over after 3 s. Stopping at 3 s would avoid the overlap of effects outside the database, but
a slow failover of the log would then end every running job. No timeout helps a paused node.
