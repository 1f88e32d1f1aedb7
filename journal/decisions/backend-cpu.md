# The backend's CPU time

**Problem.** The standard mix ran no faster than the peer, and three quarters of its CPU time was in the compute nodes.

**Method.** Development build, 300,000 orders, two compute nodes, 128 `pgbench` clients, every role on 16 cores, 3 s a run.
Figures are the backends' user and system time in µs per transaction. The machine's other 16 cores ran compilers at a load
average of 120 to 380, which inflates every figure and makes rates useless, so only adjacent runs compare.

## Where the time went

The first guess was planning, because the peer sets `plan_cache_mode = force_generic_plan`. That was wrong: the setting gave
542 + 191 µs against 551 + 180, and the planner was absent from the profile.

The profile was flat, and its top entries were functions that follow one pointer: catalog cache look-ups, hash searches,
`malloc`. That suggests cache and TLB misses; the machine has no hardware counters to confirm it. Each backend has 4 MB of
private memory, and all the others run between two of its transactions.

**Roofline.** A prototype ran a simpler transaction in 42 µs with warm caches and no wait. The function form has to sleep twice,
for the client and for the commit, and the prototype measured 45 µs for each further sleep. So the floor is about 100 µs. The
interactive form sleeps 5.25 times for its client, and P3 needs one wait for each of the 4.25 statements that read, lock or
commit. That floor of 9.5 sleeps alone costs over 400 µs.

## What gained

| Change | Without | With |
|---|---|---|
| Executor reuse with direct primary key reads, user time | 398, 359, 332 | 279, 245, 277 |
| of which reuse alone, one earlier pair | 553 | 411 |
| of which direct reads, two pairs | 316, 279 | 257, 247 |
| glibc's huge pages for the heap, user time, two pairs | 531, 505 | 471, 447 |
| Collapsing the rest of a busy backend's heap, user time | 258, 245, 278 | 252, 233, 251 |
| The row cache in huge pages, system time | 65, 72, 68 | 58, 54, 56 |
| the same, page faults per transaction | 1.23, 1.45, 1.36 | 0.03, 0.02, 0.02 |
| Speculation inside transactions, interactive form, sleeps | 12.3, 11.1, 11.0 | 9.8, 9.7, 9.6 |
| the same, user and system time | 856, 793, 846 | 724, 751, 739 |

### Executor reuse

| Option | Outcome |
|---|---|
| An interpreter of our own for point statements | Not built. It would repeat constraints, triggers, RETURNING and rechecks, and help fewer statements. |
| Keep the executor with its relations open | Rejected: DDL refuses a table that the session has open, and dropping one fails in the relation cache. |
| **Keep the executor with no references, and discard it at any invalidation** | Chosen. Its memory is a child of the plan's, so there is nothing to clean up after an error. |

`ExecReScan` cannot reset it, because it evaluates index conditions at once: `WHERE $1 <> 0 AND id = 1 / $1` would fail.
`pg_input_is_valid` caches a parameter for as long as its expression lives, and an extension's function may too, so only
built-in and PL/pgSQL functions are allowed.

### Speculation inside transactions

`INSERT ... SELECT` waited for a position and then for its duplicate checks. It now runs on the cache and sends both together.
Reviewing this found three wrong answers, each reproduced by a test first. Two were older than the change:

- A cursor that a function opened kept the cache's position once the statement's validation was forgotten.
- A function with `SET waterline.read_lsn` read the newest cached rows.
- The action of a DO INSTEAD rule ran twice, because the unused original executor runs such a change when it finishes.

Discarded executions are rare: 0.6% of transactions in the standard mix, 1 in 39,146 in its interactive form, and 1.5% in the
flash sale.

### Automatic ANALYZE

ANALYZE reads a whole table, up to 20 million rows, and its commit makes every backend plan again. With `autovacuum_naptime`
at 10 s, both compute nodes analyzed the growing tables about that often. In one 24 s run the rate fell from about 18,000 to
12,000 a second when the first round was due, although other load may have contributed. The setting is now PostgreSQL's
default of one minute. That gain was not measured by itself.

## What did not

| Change | Without | With |
|---|---|---|
| Copying PostgreSQL's code to huge pages | 471, 447 | 467, 439: not worth replacing the server's mappings |
| Prefetching all of an executor's memory when it resumes | 257, 247 | 263, 260 |
| Pinning each backend to one core | 289, 263 | 300, 273 |
| Pinning each backend to four cores | 289, 263 | 279, 249: within the noise |
| `SCHED_BATCH` for backends | 289, 263 | 279, 246, with more time in the gateway |

The last three need an idle machine to be judged.

## What is left

A release build on 16 cores ran the function form at 1.50 to 1.67 times the peer's rate, and the interactive form at 0.79 to
0.87 times. Both miss their targets.

Of the function form's time in the backend, about a fifth is sleeping and waking, a twentieth each is the reply's TCP path,
the plan cache's locks, resuming and parking executors, and PostgreSQL's commit, and 3% is the speculation's subtransaction.

The one large step would be for the gateway to write the reply to the client's socket, so that the backend sleeps once per
message. It was not built, because a TLS session belongs to the backend, and remote clients must use TLS.
