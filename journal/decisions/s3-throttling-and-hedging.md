# Throttling, `RequestTimeout` and late reads

**Problem.** A comparison of the code with S3's documentation found three gaps: S3 refuses requests above a rate for each prefix, it answers
a stalled upload with status 400, and it advises a second request for a slow one. Nothing has run against AWS.

All three are handled in one `HttpConnector` of the `object_store` crate, below its retries, because the layer above sees neither status nor error code.
`RequestTimeout` only gets status 408, which the crate retries. Its retry policy for upload parts would not have covered single puts.

## Throttling

With independent retries, 512 readers at 100 accepted requests a second have about a 10% chance for each attempt. One in 500 then fails for 30 s (computed),
and that restarts a fold.

| Option | Verdict |
|---|---|
| Longer retries | Statements would wait longer in an outage, and a large enough fold still fails. |
| Hashed key prefixes | Delete files and access policies rely on the table's prefix and on keys in time order. |
| A fixed rate | S3's limit rises as it repartitions, and other processes share it. |
| Halving a concurrency limit at each refusal | 1% of refusals that do not depend on the load would hold it near 12 requests (computed). |
| **A limit of +1 for each acceptance and −2 for each refusal, with a queue** | Chosen. It has no effect until a third of the attempts are refused. |

The first version failed its test: 2,200 reads from 512 tasks at 200 a second should wait 2.6 s each, and one waited 6 s. A waiter that
discarded an excess permit went to the end of the queue.

**Cost:** above the store's rate the queue grows. A throttled write holds its caller for 30 s.

## Hedging

Random cold orders by key through PostgreSQL, 8 clients, 3 million orders, 30 ms of latency with 1% up to 200 ms. Three alternating runs of 1,600 reads,
at a load average above 100 on 32 cores. "Before" is a release build of 39505730, and "after" a development build.

| | p50, ms | p99, ms | p99.9, ms | Second requests for each GET |
|---|---|---|---|---|
| Before | 41, 41, 38 | 157, 150, 118 | 288, 247, 195 | 0 |
| After | 41, 43, 38 | 124, 137, 88 | 279, 238, 98 | 0.8%, 1.3%, 0.8% |

The floor for a late read is the delay plus one latency, 75 ms. The first two runs' tails are mostly waits for a core.

A hedged request consumes one count of a `hang` rule, so `test_statement_outlasts_a_stalled_object_store` stalled one attempt
instead of two. Its count is now 4.

## A saturated store is no outage

On separate machines, with 10% of refunds of old orders, 202 statements failed with "the object store is unavailable" while the store answered
GETs in 37 to 478 ms. By reading the code: three timers ignored whether the store answered, namely the throttle's queue (6 s), the page server's cold read (8 s)
and the file reader's queue (12 s). One expiry declares an outage, in which all but a few waiting reads fail at once.

| Option | Verdict |
|---|---|
| Longer timeouts | Every statement would hold its backend for longer in a real outage. |
| No outage while any GET succeeds | If one prefix or one node of the store is down, its reads could take all backends. |
| **A timer expires only after 2 s without an answer, or after 60 s** | Chosen. A read of a prefix that gets no answers still fails in its own attempts, and declares the outage. |

A store without a rate limit shows saturation only as timeouts, so a read's timeout counts as a refusal if its prefix had an answer in the last 2 s.
Counting every timeout would throttle the prefix in an outage, and delay the first reads after it.
The run on separate machines was not repeated for this entry.
