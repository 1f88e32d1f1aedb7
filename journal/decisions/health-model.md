# The health model

**Problem.** Liveness was only the heartbeat to the leader. A node that compute nodes could not reach stopped all commits, a slow one kept its role, and a
slow follower kept its readers. `docs/internals/log.md` has the rules that were built.

## Results

`cargo xtask bench-failover FAULT --before-seconds 4 --after-seconds 5` injects a fault for 15 s at 1,000 requests per second. Service is degraded while over 5% of
requests take over 80 ms. One or two runs each, of the development build on a busy 32-core machine:

| Fault | Degraded before, s | p99 before, ms | Degraded after, s | p99 after, ms |
|---|---|---|---|---|
| `slow-network-log-follower --hot-percent 5` | 16 | 8,082 | 0.5 | 97 |
| `throttle-log-follower` | 15 | 200 | 1 and 6 | 96 and 1,031 |
| `kill-zone` | 1.5 | 753 | 1 | 297 |
| `partition-page-server` | 15.5 | 14,707 | 2 | 1,091 |
| `partition-log-leader` | 15.5 | 14,879 | 2 | 1,217 |
| `slow-network-page-server` | 15 | 358 | 3.5 | 286 |
| `slow-network-log-leader` | 16.5 | 6,441 | 2.5 | 898 |
| `throttle-page-server` | 15 | 210 | 2 and 7 | 182 and 625 |
| `throttle-log-leader` | 15 | 220 | 5 | 360 |

"Before" is the previous release, and "after" has all three changes. The first two rows depend only on the readers' change, the third on the new leader's probes,
and the rest on the policy. Only `kill-zone` has errors afterwards. The two worse runs with two figures ran at the same time beside a build, and stalled in the same
seconds, so the guess is a stall of the machine.

Cost, counted: each client sends about 8 probes a second to each log node, and 8 instead of 4 to each page server. Each reader sends about 15 requests a second to each follower.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| How does a reader find a slow follower? | The follower's own lag, which starts only when it hears of a commit. The round trip alone, which misses the link from the leader. A comparison with the leader, which would attract every reader under load. | Compare the followers' positions and reply times with each other. |
| Why did a new leader take a live page server's locks? | | It discarded repeated heartbeats of a process that it had no record of. Found by reading; the failed history was not repeated, so other causes are possible. |
| What does a refused connection mean to a new leader? | A dead node: after a restart of the cluster, shards would be copied away from servers that are about to start. | The server loses only its locks. |
| How do reports reach an unreachable leader? | A campaign by followers, which needs a second copy of the policy and a change to the election rule. | Followers relay them, and the leader transfers. |
| Does a relayed report renew its session? | Yes: one cut-off compute node would hold its locks without limit. | The leader suspends fencing for up to 3 s while it is itself suspected. |
| How do locks leave a slow server? | At once: a false verdict would fail transactions. | By draining. A row that is always locked then stays for 10 s. |
| How often are probes sent? | Every 250 ms: after a reply they lock to the phase of a node that stalls with that period. | At five intervals in turn. |

## Open

- A throttled leader counts only the ticks that it runs, so its verdict on itself is late. Observers could report the age of their finding instead.
- Saturation is measured over 2 s and a verdict takes 1 s, so the start of an uneven overload can cause one move. Ten minutes of overload were not run.
- Probations end with the leader's term. A hand-over can move shards to an unreachable server.
- Only clients observe. Log nodes could send the same report, which would cover a leader that is slow only toward its followers.
- A compute node that alone cannot reach a server should stop accepting sessions. The reply to its report could tell it that the others do reach it.
