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

## After lock recovery

| Question | Rejected | Chosen |
|---|---|---|
| How do locks leave a slow server now? | Always at once: a bulk transaction can itself make a server slow, and is too large to [recover](lock-recovery.md). | At once, unless the server has escalated locks. The simulator's limit for this move fell from 13 s to 3 s. |
| How does a throttled leader time its own fault? | By the observers' clocks alone: the reports that queue during one long stall would depose it. | By their clocks, and at least 240 ms of its own ticks. |
| Who decides that a compute node alone is cut off? | The node itself: it cannot tell that from an owner without a successor, when every node would refuse logins. | The leader, which has all reports. |
| Does a standby receive the log in advance? | Yes: half as much replication traffic again, for a rare event. | No. It copies the retained log when it is needed. |
| How does a new leader continue a replacement? | A record of it. A target size from the configuration, which changes when a dead node is deleted. | An even membership removes its dead member, and an odd one adds a standby. |

`docs/operations/overload.md` has the figures of an idle machine. At a load average of 100 to 170 on 32 cores, the benchmark counted 13.5 of 13.5 s as degraded without any fault. Its runs
with a paused, slow or throttled page server had no error, and `kill-zone` had only 64 lost connections, as many as the killed node had.

## Open

- After a silent loss of a zone, the new lock owners wait for the fence of the dead compute node, about 0.9 s after the election. A [probe](dead-compute-probe.md) helps only if its port refuses connections.
- Saturation is measured over 2 s and a verdict takes 1 s, so the start of an uneven overload can cause one move. Ten minutes of even overload moved no role.
- Probations end with the leader's term. A hand-over can move shards to an unreachable server.
- Only clients observe. Log nodes could send the same report, which would cover a leader that is slow only toward its followers.
