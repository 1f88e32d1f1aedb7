# The backend pool, and speculation at the protocol

## Problem

A transaction cost a compute node 375 µs on one machine and 670 on separate ones, while one warm backend ran `place_order` in 75.
Each of hundreds of backends ran once, with cold caches, and slept 2.6 times. Speculation lived in the executor, where it had to guess
the end of a transaction and hide a subtransaction. That committed the first write of failed transactions and dropped result rows.

## Bounds

| Bound | Source | µs for each transaction |
|---|---|---|
| A backend that never waits, without protocol or commit | 200 calls in one statement | 75 |
| Stock PostgreSQL, 8 pipelined backends, unlogged tables | Measured before this work | 148 to 199 |
| The gateway: a read and a write on the client's socket, and two mailbox messages | Estimated | 30 to 50 |
| Storage roles and the client | Measured at 37e69a6 | 120 |

That gives 230 to 370 µs in all, or 85,000 to 140,000 a second on 32 cores with no idle time. No throw-away prototype was built. The first
two rows stood in for it, and the first version of the pool was kept.

## Design

| Question | Choice | Rejected |
|---|---|---|
| How input reaches a backend | A mailbox in shared memory. The port's `raw_buf` points at the batch, and PostgreSQL reads that before its socket | The socket: two more system calls for each batch. It remains for COPY and for batches over 1 MiB |
| How output leaves it | `PqCommMethods` is replaced, and the buffer goes with the completion | |
| Where an idle backend waits | On the mailbox, and on its socket once it has a signal, where PostgreSQL handles that | A loop of our own would have to repeat PostgreSQL's handling of signals and timeouts |
| Prepared statements | The gateway keeps each Parse message, and a backend creates an invalidated plan from it | Sending the Parse again can fail where the client's Bind would not |
| Which commit is deferred | Only the last action of a batch, with no strong lock, transaction id or change of a setting | Any other has local effects that must follow its outcome |
| Table locks | A lock that excludes writers also waits for the node's deferred commits | Keeping PostgreSQL's locks until the outcome would keep the backend |
| What is repeated | The whole batch, after PostgreSQL's own abort | The hidden subtransaction, which is deleted |

## What failed

- **A Flush that wakes a parked backend raced with the input of a streamed batch**, since both use its socket.
- **A temporary table did not pin its session.** The completion now asks whether the backend has a temporary schema.
- **Admission collapsed to its minimum.** A commit that failed without a round trip set the fastest latency to zero, after which every commit was slow.
- **A limit of 50 ms on a speculation caused a convoy.** On a slow network a cold read outlasted it, its increments became exclusive locks,
  and those slowed the next speculations. With 10,800 clients the rate fell from 120,000 a second to 54,000. The limit is now 1 s.
- **A limit on executing backends** (ddf1fc1, removed by d86a2c4) gained nothing for single statements, and cost transaction blocks a sixth of their rate.
- **A statement timeout outlived its batch.** If it fired after the last check for interrupts, PostgreSQL raised it in the parked backend, as it does
  in an idle session. After the waking Flush it then skipped all messages until a Sync, so a simple query got no reply. Only the stress test found it.
- **Transaction blocks became slower**, from 19,000 a second to between 13,000 and 16,000: each statement crossed the gateway twice more.
  [Interactive transactions](interactive-transactions.md) has what was done about that.

## Result

On one 8-core machine with every role, the standard mix ran at 24,000 a second, with 90 µs in the backends and 62 in the gateway.
`docs/reference/performance.md` has the current figures.
