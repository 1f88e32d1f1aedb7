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

**Cost:** above the store's rate the queue grows, and a cold read fails after 6 s as before. A throttled write holds its caller for 30 s.

## Hedging

Random cold orders by key through PostgreSQL, 8 clients, 3 million orders, 30 ms of latency with 1% up to 200 ms. Three alternating runs of 1,600 reads,
at a load average above 100 on 32 cores. "Before" is a release build of 39505730, and "after" a development build.

| | p50, ms | p99, ms | p99.9, ms | Second requests for each GET |
|---|---|---|---|---|
| Before | 41, 41, 38 | 157, 150, 118 | 288, 247, 195 | 0 |
| After | 41, 43, 38 | 124, 137, 88 | 279, 238, 98 | 0.8%, 1.3%, 0.8% |

The floor for a late read is the delay plus one latency, 75 ms. The first two runs' tails are mostly waits for a core.

## Iceberg

A snapshot id is now a hash of the watermark and the table's files. The manifest number would have changed it at other tables' compactions,
and a random id would differ between metadata nodes.

Not changed: a table with an `initial-default` is served as version 3 with position delete files. The specification lets a table keep those, but not
gain them. Each served snapshot has no parent and lists only existing files, so it equals a table that was just upgraded. Deletion vectors would need
a Puffin file for every data file with a delete, written again at each fold that touches it.
