# Sharing round trips among the statements of a pipeline

This entry describes commit 6f70970, whose pipeline code is not in the current source.

**Problem.** 3,000 keyed UPDATEs in one pipeline took 1.4 to 3.4 s, against 0.05 s on PostgreSQL. Each waited for its lock, an INSERT for its
duplicate check and its parent, and a SELECT for a position. Speculation covers only 256 rows, and nothing after BEGIN.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Speculate on the whole batch, and run it again | Inside a block that needs a hidden savepoint, which had been removed for its faults. One conflict repeats 3,000 statements. |
| Rewrite the batch as one statement over arrays | It changes triggers, errors, row counts and repeated keys. |
| Defer each statement's locks and checks to the batch's end | An UPDATE needs the row that its lock returns. |
| The gateway locks the rows that its prefetch rules predict | It does not know which locks the backend used, and a streamed batch passes it unparsed. |
| **The backend lists the calls in its input, and each request adds their predicted keys** | |

The rule is inferred from the one key at hand, by matching its components with the call's arguments and fetched rows. Nothing is learned but
the size of the window. That is possible because a wrong lock is harmless.

## Making a wrong lock harmless

An ordinary lock for a later statement could deadlock where PostgreSQL does not, and NOWAIT would see it although a filter rejects the row.

- The holder confirms before any request that can wait, before a savepoint, a utility statement or an advisory lock, and after 100 ms.
- A window covers only statements that have already run, so they hold their table locks. It ends one call early, and that call confirms it.
  Otherwise the locks would stay while a client thinks after a Flush.
- The page server marks the locks, and NOWAIT retries while only those conflict.
- The page server records no lock that an earlier one implies. So a key's tentative modes only ascend; otherwise releasing the unused strong
  one would drop the used weak one. Escalation waits for the confirmation for the same reason.

PostgreSQL has no hook before a wait for a table lock, so a repeated statement that reaches a new partition waits with its tentative locks.
The first version documented the results as differences: NOWAIT gave up its retries after a second, and the wait could end in 40P01. A review
reproduced both with default settings. Now the backend marks each lock that it uses in its mailbox, and the gateway confirms the marked ones
and releases the rest after 200 ms. That also covers `pg_sleep`, a computation and a client that does not read, which a hook would not.
Deadlock detection ignores tentative holders, so it does not race with that timer. The cost, one atomic operation per lock, was not measured.

## Results

`cargo xtask bench-pipelines`, but a development build, on 20 shared cores with a load average of 30 to 42. Milliseconds for 3,000 statements,
the median and range of five alternating runs.

| Client | UPDATE, on | Off | PostgreSQL | With arrays |
|---|---|---|---|---|
| One pipeline | 56 (41-95) | 1,941 (1,391-3,380) | 48 (28-85) | 95 (50-173) |
| A Sync after every 256, as pgjdbc sends | 92 (57-103) | 1,426 (1,358-1,856) | 49 (34-84) | 52 (36-86) |
| psycopg's `executemany` | 103 (85-181) | 2,913 (2,206-3,619) | 82 (60-105) | 89 (42-137) |
| One simple query | 111 (89-123) | 2,301 (1,458-2,662) | 91 (77-124) | 48 (39-85) |

The roofline is PostgreSQL's own time for each statement. An INSERT with a foreign key misses three times its form with arrays (66 against 19 ms), and
so would PostgreSQL's 55 ms. With a Sync after every 256 it took 201 ms, since each part pays for its first two and its last statement. Reads in
such parts gain nothing, because the gateway's prefetch already covered 1,024 rows.

Wrong guesses:

- DO NOTHING at first took a round trip for most statements. Its insert checks were predicted for keys that were known to exist, and the
  stronger locks blocked the next window.
- Listing 4,096 calls after each utility statement would make a pipeline with a SAVEPOINT for each statement quadratic. This was seen in the code, not
  measured. A list now grows with how much of the last one ran.

## Found on the way

The position that the gateway prefetches was used for all messages of a streamed batch, for 50 ms. So a read after a Flush missed a commit that was
acknowledged before it was sent. The program test had never sent a Flush, and now does.

With arrays, DO NOTHING on existing keys and FOR UPDATE above a nested loop still wait for each row: 2.4 and 1.3 s for 3,000.

## One cache for reads

A position's first read, a foreign key's child ranges and the pipeline's keys and prefixes each had a buffer. They now share `PrefetchCache`, whose entries
are valid at a position and so need no invalidation. It was not timed. The probes of nested loops keep their own buffer, which holds index entries joined
with their rows.

The locks were not merged. There are still four records of them: held locks with their rows, the versions of a bulk statement, a foreign key's parents, and
tentative locks. The bulk statements could use tentative locks too, which would remove the documented difference that NOWAIT sees their locks early.
