# Cold reads wait without a backend

**Problem.** With 3 s of store latency, 30 cold refunds a second and 64 backends, the median order took 10 s instead of 21 ms. The limit for outages
starts only after a read has failed, and a slow store fails none.

## Recognizing a cold read

| Option | Verdict |
|---|---|
| The page server answers "this is cold" first | Exact, but a new message for reads and locks, with a version gate. It would miss the scans that the gateway reads itself. |
| **A request for rows that has taken 100 ms, and that no lock owner lists as blocked** | Chosen. A paused page server or a long scan also counts, which costs a repeated attempt or a turn, and never an error. |

A lock request is checked again each second. If a blocked one counted, its holder's next statement could wait for a turn forever.

## Bounding the backends

| Option | Verdict |
|---|---|
| Fail the reads beyond a limit | A store that is only saturated would give errors. |
| Queue every statement that has recently read cold rows | A read by key is hot or cold by its argument, so hot calls would queue behind cold ones, and cold ones would run at the limit divided by the latency. |
| **Discard a speculation and read its rows in the gateway. Queue only the statements that cannot be repeated** | Chosen. The second attempt finds the rows in the page server's cache. |

Below half of the limit a speculation keeps its backend, so a store's ordinary tail repeats nothing. The other half is for the queued statements, which would otherwise starve.
In an outage the queue opens, so that the excess reads fail at once instead of one after another.

## A slow store is no outage

A timed-out read continued only if the store had answered another request in the last 2 s. With 3 s of latency and few readers, that can be false between two answers (by reading).
The interval is now a request's timeout, 4 s. A read that starts in an outage still fails after 8 s.

## Limits

- A scan's first calls are not queued, so a simultaneous burst of a new statement can take every backend for one read.
- Hot calls of a queued statement wait too.
- A transaction block that keeps its backend is counted, but not queued.
