# A convoy of expired increments

**Problem.** On [22 servers](transposed-entries.md#on-separate-machines), 130,000 transactions a second fell to 62,000 in two minutes, and the slowest took 93 s. Five rows
had about 100 waiters each at their owners, were granted 20 to 40 times a second, and were never handed over. Most connections ended up in their queues.

An increment waited 0.1 s for an exclusive lock, such as a refund's, and then ran again with an exclusive lock itself. With commits of 50 ms, one slow refund expired twenty
increments. Those took the row in turn, so every later increment expired too.

**Method.** Three compute nodes on one busy machine, development builds, `injected_delay_ms = 40`. 300 clients offer 195 updates of one row a second for 30 s, of which 1% lock it
exclusively. Figures are of seconds 10 to 24. A variant's runs were simultaneous, and the sums were exact in all.

| An increment expires | Runs without a convoy | Per second in the others |
|---|---|---|
| After 0.1 s | 0 of 3 | 125 to 131, at a p99 of 8 s |
| After 3 s, or behind one holder after 64 times its last round trip | 1 of 3 | 57 and 59 |
| The same with 32 times the longest health probe | 1 of 4 | 78 to 144 |
| The same with 30 s | 0 of 4 | 71 to 78 |
| The same with 10 s, and an earlier waiter does not count as a holder | 1 of 4 | 66 to 130 |
| **The same, but behind one holder after 1 s** | 4 of 4, at a p99 of 174 to 355 ms | |

The limit was first scaled by the round trip, so that a wait on a fast network would still show in `pg_stat_activity` after 0.2 s. Counting the expiries showed that most came
within 0.5 s: a few samples do not predict a commit's tail. The two wrong guesses in between were the total limit and the edges to earlier waiters. The latter's own gain is not shown.

**Cost.** A blocked increment shows as a lock wait, and enters deadlock detection with an exclusive lock, a second later.

## Ending a convoy

Those limits prevent a convoy, but a lock that is held for over a second, as in a failover, still started one. By reading, three things sustained it:

| Cause | Change |
|---|---|
| Every expired increment ran again with an exclusive lock. | One for each node and row does, so that the wait shows, and one more every 2 s. The others share one unlisted request for the row, and then increment again. After 10 s they take the former path, but increment when the row's queue lets them run. |
| So did an increment that failed otherwise. The log leader rejects reads that are a few seconds old, and all reads after an election. | It increments again: up to eight times after waits, and once without a wait. |
| A read that was only too old counted as a conflict, which disabled the row's increments on that node for 20,000 records. | It is no conflict. |

The changes were built together, so their own gains are not known.

| Rejected by reading | Reason |
|---|---|
| Listing the wait of an increment | A listed transaction must not run again, and an increment's commit can always fail. |
| The row queue's 8 exclusive attempts for each node | Twelve nodes need 5 s for them at 50 ms each. Meanwhile they hold their other rows, whose increments expire. |
| The row queue's wait position for every waiter | A function that reads before its increment then runs without speculating, which is exclusive again. |
| Waking the waiters when the exclusive attempt ends | That attempt may be waiting for another row. |

**Method.** Three compute nodes on one busy machine, development builds in alternation, `injected_delay_ms = 20`. 240 clients call a function that inserts a row and increments one other,
with pauses of up to 0.2 s. One lock is held for 2.5 s. The sums were exact in all runs.

| | Exclusive attempts | Calls in each of the seconds after the release |
|---|---|---|
| Before | 240, 240 | 45, 106, 114, 138, 170 and 17, 109, 121, 177, 201. This closed loop recovers after 7 to 8 s |
| After | 3, 3, 3 | 858, 623, 1,206 and 612, 1,368, 916 and 988, 730, 1,295 |

With `injected_delay_ms = 40`, 420 clients, pauses of up to 2 s and 1% exclusive updates, one simultaneous pair of runs made 6,530 calls in 36 s before and 10,164 after.
The former took 19 s to recover, and the latter under a second.

**Cost.** A row's second blocked increment on a node shows as a lock wait 2 s after the first, and the sixth and later ones after 11 s. A commit with increments that fails for good,
as at a CHECK's bound, takes one more attempt.

**Reverted.** The waiters that increment again take a new snapshot. With the row in the cache, 29 of 30 that had waited for 3 s read a price that the holder
committed afterwards; in PostgreSQL and in the build before, none did. That is [a wrong answer of a known kind](../bugs/queued_update_takes_late_snapshot.md), although it equals a later
start. Its regression test did not warm the cache, and so passed except in one run on a loaded machine; it now has a case that does. The change is 65f0c436.

**Open.** The convoy is a known issue again. A repeated increment would be right if it kept the position of its first expiry, and committed only if its reads are unchanged since then.
The leader keeps only a few seconds of changes for that check, so it needs the page servers' versions of those rows. The [burst on 28 servers](long-runs.md) ran with the reverted change.
