# Short reads

**Problem.** Reads by key ran at 0.17 to 0.28 times PostgreSQL's speed, and short ranges at 0.12 to 0.16. The cores were half idle
and the profile was flat but for wake-ups, so the cost was the number of passes between processes: 2 in PostgreSQL, 8 for a
cached row, 12 for another and 16 through an index. The first guess, that the second wait was the larger part, was wrong. On
a table of 20,000 rows, most of them cached, the rate was only 10% higher.

**Roofline.** P3 without clocks needs one round trip to a majority of the log after the statement arrives. With the page
server asked at the same time that is 6 passes, or a third of PostgreSQL's speed.

## Each change

Development builds, 16 clients, all roles on 8 cores, alternating. The machine's other cores ran at a load average of 100 to 170.

| Change | Shape, rows | Before, ms | After, ms |
|---|---|---|---|
| The client asks the leader and a follower at once | `read-key-prepared`, 20,000 | 2,201 / 1,676 / 1,848 / 1,872 | 1,669 / 1,178 / 1,457 / 1,484 |
| | the same, CPU time of the log nodes in the last run | 1,320 | 580 |
| The first read runs beside the position; the end of a read wakes nobody | `read-key-prepared`, 100,000 | 2,372 / 2,013 / 1,912 | 1,623 / 1,482 / 1,737 |
| The same, with packed changes, and no prefetch behind a short first batch | `read-100-by-key`, 100,000 | 1,596 / 1,572 / 1,740 | 993 / 931 / 1,011 |
| | `read-10-by-index` | 2,014 / 1,621 / 1,301 | 1,559 / 1,068 / 813 |
| | `read-50-with-join` | 1,734 / 1,318 / 1,441 | 654 / 522 / 577 |

The changes after the first were built together, along with the [change stream](leader-packets.md), and were not measured
separately. In the join the page servers' CPU time fell from 2,780 to 500 ms: every page of 50 rows had prefetched 200 more
from each server.

Release builds on an idle machine, 7ca4a53 against c5755e0, which also has other work. Three alternating runs, 1,000,000 rows:

| Shape | Before, ms | After, ms |
|---|---|---|
| `read-key-prepared` | 2,330 / 2,506 / 2,551 | 1,650 / 1,652 / 1,925 |
| `read-100-by-key` | 1,467 / 1,418 / 1,353 | 699 / 789 / 761 |
| `read-10-by-index` | 1,886 / 2,245 / 1,986 | 1,410 / 1,539 / 1,528 |
| `read-50-with-join` | 950 / 1,024 / 1,069 | 548 / 628 / 644 |
| `read-unique-index`, 20,000 rows | 2,245 / 2,426 / 2,613 | 2,176 / 2,169 / 2,101 |

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Who confirms the leadership | (a) The leader probes its followers. (b) The client asks both. | (b), with (a) as the fallback. The leader's reply lists the incarnations that count, so a follower with an old disk confirms nothing. The order of the two replies does not matter: a later leader needs a majority that had left the term before the first request. |
| Which followers | (a) All. (b) As few as needed, and another after a failure. | (b). One packet each way instead of two. A client that reaches no follower stays with the fallback, so it pays the timeout once. |
| The position of the early read | (a) The page server's applied position, if that covers the read position. (b) The row cache's, checked against the changes since. | (b). Under any write load a page server trails the leader, so (a) would always fail. |
| Ranges and absent keys | (a) List inserted keys in the change stream. (b) One bit for each of 64 groups of tables. | (b). It costs a few bytes a frame. A range of a busy table is read after the position, but still with one wait in the backend. |
| How the backend uses the reply | (a) A snapshot without a position. (b) A predicted read whose reply answers only an equal request. | (b). Schema checks and errors keep their order, and a wrong prediction costs only time. |

## Not built

- The gateway following index entries to their rows. It would save 2 of 10 passes, but not the second round trip.
- Acknowledging a commit only once every cache has dropped its rows, which would make cached reads local. A compute node that is
  cut off would then stop all commits, unless its right to read expired by a clock.
