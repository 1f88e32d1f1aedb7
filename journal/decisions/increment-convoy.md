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

**Open.** This prevents the convoy but does not end one: a lock that is held for over a second still starts it, and it then runs at about half the former rate. A repeated attempt
would have to increment too. The change has not run on separate machines.
