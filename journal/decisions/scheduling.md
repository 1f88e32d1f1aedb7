# Scheduling on one machine

**Problem.** With 384 clients on 16 cores, a quarter of the cores were idle while transactions took 20 ms. The guess was too few
gateway threads.

**Method.** Development build, 300,000 orders, two compute nodes, runs of 5 s on one cluster, with the scheduling attributes
changed between runs. Compilers used the machine's other 16 cores, so only adjacent runs compare. `/proc/PID/task/*/schedstat`
gave each thread's time on a CPU and its time waiting for one.

## The cause

The log's threads ran for 0.55 core-seconds a second and waited for 1.7, or 0.55 ms for each wake-up. The page servers' and the
gateways' threads were alike, and a transaction passes a dozen such wake-ups.

The kernel had autogroups on, as most distributions' do, so it divides CPU time by session first. PostgreSQL puts each backend in
a session of its own. Our nodes only had their own process groups, so all of them and `pgbench` shared the weight of one backend.
That also explains why lowering the backends' nice value gave such erratic results earlier (`gateway-transport.md`): it has no
effect between sessions.

## Options

Transactions per second, in three rounds unless fewer are given.

| Nodes in one session | | |
|---|---|---|
| As before | 16,639, 18,450, 19,683 | |
| **`SCHED_BATCH` for backends** | 19,460, 21,113, 21,890 | Chosen. The gateway finishes its batch of wake-ups before a backend takes its core. |
| A 100 µs slice for the storage threads | 17,007, 18,766, 17,668 | No gain. |
| Both | 17,977, 18,783, 18,401 | Worse than `SCHED_BATCH` alone. |
| `SCHED_BATCH`, and the whole session at nice -15 | 20,875, 24,360, 23,606 | Needs a privilege, but pointed at the cause. |
| `SCHED_BATCH`, and real-time storage threads | 15,250, 14,916 against 17,315, 16,996 | Batches shrank, and the storage roles took 2.5 times the CPU. |

| Each node in its own session | | |
|---|---|---|
| Without `SCHED_BATCH` | 17,839, 21,197 | |
| **With it** | 20,205, 21,623 | Chosen. It needs no privilege. |
| With it, and the nodes at nice -10 | 22,242, 21,139 | No clear gain on 16 cores; the p99 rose from 52-58 to 61-82 ms. |

The real-time row was the surprise. Some waiting is what fills the batches, so the least latency at each step is not the most throughput.

## On 32 cores

Sessions and `SCHED_BATCH` alone gave 42,266, 35,147 and 29,443 a second on an idle 32-core machine whose host grew busier during
the runs. That is no better than the 40,000 to 42,000 before. Half as many gateway threads changed nothing, and one or four compute nodes
were no better than two. At that rate the log leader's one thread needs over half a core, which is more than its share beside a backend:
on 28 cores it ran for 0.39 core-seconds a second and waited for 1.0.

| 28 cores, 512 clients, alternating | Transactions per second | The leader ran, waited |
|---|---|---|
| Normal priority | 28,937, 30,356, 22,811 | 0.39, 1.0 |
| **Log, page servers and gateways at nice -10** | 30,843, 37,193, 38,461 | 0.61, 0.54 |

So those threads raise their priority where they may, and the systemd units allow it. On separate machines it made no difference
that a run of 50 s could show: 114,000 to 146,000 a second with it, and 112,000 to 137,000 without.

The gain did not hold on an idle 32-core machine with a release build: 41,640, 42,868 and 44,838 with the priority, and 43,548, 43,307 and
43,394 without. The trial above had compilers running beside it, so the priority seems to protect against other work, not against the backends.
None of this entry's changes has a gain on an idle machine that is larger than the noise.

The kernel of these virtual machines also packs tasks onto few cores (`sched_vcpu_pack=15`), which may explain the cores that stay idle.
That was not tested, because it is a boot parameter.
