# From the backend to the gateway

**Problem.** With the standard mix the gateway took 127 µs of CPU per transaction, a sixth of the compute node. Half was in the
kernel: 24% in `sendto`, more than half of that the wake-up itself, 8% in `recvfrom` and 3.5% in `epoll_wait`. A backend made
three system calls per request.

**Design.** Each backend has a mailbox in shared memory with one chunk per direction, and sleeps on a futex. It marks itself
in a shared bitmap, and writes an eventfd only if no other backend has since the gateway last looked. The socket remains for
access control and to show that a process has ended.

| Option | Outcome |
|---|---|
| A mailbox for small messages and the socket for large ones | Rejected: two paths, and one-way messages could overtake each other. |
| A ring per direction | Rejected: it walks through all its memory, which is 2.5 GB of cold lines for 5,000 backends. |
| Slots of one shared segment | Rejected: a backend whose connection has failed could write into its successor's slot. |

## Gain

Development build on 16 cores, 128 clients, 5 s, alternating. Other work kept the machine's load average above 100, so only
the gateway's own time means much.

| | Gateway CPU µs per transaction | Transactions per second |
|---|---|---|
| Socket | 93, 107 | 13,494, 13,764 |
| Shared memory | 89, 85 | 14,750, 17,621 |

## Wrong guesses

- The peer sets `plan_cache_mode = force_generic_plan`, so planning looked like the reason for a backend's 600 µs. Setting it changed nothing.
- `SCHED_BATCH` for the backends, so that they do not preempt the gateway, seemed to gain 5 to 19% in three pairs of runs. The
  machine's other load was falling, and with the order reversed it gained 4% and lost 5%. Also lowering the backends' priority by
  10 gained 1 to 45% in the same five comparisons. That is not done, because on one machine it would put reports ahead of transactions.
