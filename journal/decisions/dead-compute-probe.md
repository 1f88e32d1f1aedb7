# Probing a silent compute node

**Problem.** On an idle machine, `kill-zone` had a p99 of 895 to 938 ms in three runs, against a target of 500 ms, although commits paused for under 0.2 s.
The leader's log showed the election, the new lock owners 0.2 to 0.3 s later, and the fence of the dead compute node 0.9 to 1 s after the election. A new owner grants
nothing until every session has reported its locks or is fenced.

| Option | Result |
|---|---|
| A shorter timeout for all blocking sessions | Not built. A compute node that stalls for that long would fail its transactions with 40001. |
| A fence as soon as the port refuses connections | Not built. A draining node and a rejecting firewall also refuse them. |
| **A probe of a session that blocks others and has been silent for 0.3 s** | Chosen. It reuses the probe of page servers, and costs nothing without a fault. |

`cargo xtask bench-failover kill-zone --before-seconds 3 --fault-seconds 10 --after-seconds 2`, with development builds of 39505730 and eb8734ee, from which the probe was ported. Old and new ran at the same time on 6 cores each, at a load average above 300:

| | p99, ms | Slowest request, ms | Degraded, s |
|---|---|---|---|
| 39505730 | 892, 899, 884 | 1,157, 1,163, 1,189 | 2, 2, 5 |
| With the probe | 301, 249, 380 | 884, 791, 801 | 1, 2.5, 4 |

The degraded seconds are mostly the machine's: the old build had 1.5 when it was idle. The floor is the election and the 0.3 s in which live clients find the new leader.

**Cost.** Behind a firewall that rejects the log nodes' connections, a blocking node that stalls is fenced after 0.3 s instead of 0.6 s.
A machine that loses power refuses nothing, and gains nothing.

**A wrong guess.** The first version probed the session's name, which for a compute node is `NAME@ADDRESS` and matches no node. Its unit test used bare names.
