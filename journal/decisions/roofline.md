# The roofline of the storage roles

A transaction of the standard mix is 312 bytes in the log, 192 compressed, and writes about five rows. An 8-core machine sends
285 MB/s and 44,000 to 73,000 requests a second, and syncs 100 to 166 MB/s. Rates marked *computed* follow from these and were
not measured.

## Commit path

| Resource | Cost | Limit, transactions per second |
|---|---|---|
| Latency | the client's round trip, a quorum's, a sync, and under load 0.5 ms each for the call's batch and the entry's gap | 2.2 to 3.2 ms at a 0.92 ms round trip, computed |
| The leader's CPU | 4.1 to 5.6 µs | 266,000 to 317,000, measured on the log alone |
| The leader's bytes | 2 x 192 and 6.3 for each compute node out, about 250 in | 510,000 with 24 compute nodes, computed; 300,000 with five log nodes |
| The leader's packets | at most 1,000 a second each way for each compute node, besides read positions; [details](leader-packets.md) | none below about 40 compute nodes, computed |
| A disk | 192 bytes, and 4 KiB for each sync | 500,000, computed |
| A follower's bytes | the whole log for the transcoder, and under half for each of six page servers | 370,000 if one follower feeds all, computed |
| A hot row | one round trip between its owner and a client for each group of up to eight waiters | about 1,000 groups on that row at 0.92 ms, computed |

The hot row binds first. With a million orders, the busiest customer is in 0.15% of them, so 500,000 transactions a second put
500 on that row, each of which needs a turn of two saturated threads. On separate machines a turn took 7 to 10 ms under load,
which led to [groups](hot-row-hand-over.md#groups).

## Read path

A lock request with its row costs about 1 µs in the page server's data structures. A packet adds two system calls and a
wake-up, so the cost depends on the requests in each packet. Every server also replays on its request threads.
On one machine each decodes the whole log.

| Page servers | Rate | CPU of all servers for each transaction |
|---|---|---|
| 3 | 33,000 through PostgreSQL | 28 µs |
| 6 | 139,000 through the Rust client | 43 µs |
| 8 | 161,000 | 50 µs |

So servers do not add up on one machine: eight were each about 80% busy at 153,000 a second. A fifth of their samples were
copies, which we attribute to decompression and decoding. A record header with its length and shards would let a server skip
the 56% of commits that do not concern it (computed for eight servers); it is not built.

## The standard mix through the Rust client

At 37e69a6 the rate was 191,000 to 194,000. The target is 500,000 a second on 32 cores, which is 64 µs for each transaction in all processes together. One run each on an
idle 32-core AMD EPYC virtual machine, release builds, a million orders, 5 s:

| Build | Page servers, client threads, clients, log threads | Rate | p99 ms | CPU µs: client, log, page servers, transcoder |
|---|---|---|---|---|
| 8eb7d5f | 8, 14, 3,584, 2 | 168,481 | 75 | 60, 25, 42, 10 |
| 1335dd8 | 8, 14, 3,584, 2 | 161,364 | 262 | 72, 22, 50, 7 |
| 1335dd8 | 8, 14, 7,168, 2 | 153,272 | 377 | 78, 25, 55, 8 |
| 1335dd8 | 6, 16, 2,048, 1 | 139,430 | 50 | 74, 15, 43, 7 |
| 1335dd8, `request_batching = "always"` | 8, 14, 7,168, 3 | 140,229 | 1,073 | 71, 27, 50, 7 |
| fc25568, the median of three | 8, 16, 4,096, 3 | 193,623 | 185 | 61, 19, 41, 8 |

That is 133 to 165 µs, so this design ends near 240,000 on this machine. 1335dd8 was not faster than 8eb7d5f. Its driver speculates
like a compute node, and its second attempts declined hand-overs while colliding key hashes broke the chains; most clients
waited on hot rows. Both are fixed (`batching.md`).

The client is the largest part. Its profile has waking the receivers of its 126 connections (15%) and applying every row-cache
invalidation once in each of 14 threads (8%). The guess was that one connection set and one cache for the process, and one decoding of
the log for all page servers, would reach the target. Later profiles (development build, four page servers, four to six client threads) say
otherwise, and none of the three was built:

| Item | Share |
|---|---|
| The client's sockets | 13% of the client |
| Applying changes to its row caches | 3 to 6% of the client |
| `Channel::execute`, whose future is over 9 KiB for each transaction in flight | 18% of the client, with its callees in other crates; its samples are mostly after loads |
| Decoding and filtering the log | about 13% of the page servers |

The rest is flat, with no other item above 6%. Sharing would remove about a fifth of the CPU time and add contended locks, where
the target needs 57% removed. That takes fewer allocations and less state for each transaction in every role.

## Fold

A fold takes 6 to 10 µs of CPU for each transaction, so eight cores bound it near a million a second (computed). Draining a
backlog ran at 525,000 to 569,000. A full fold of 570,000 transactions took 0.62 to 0.65 s: 0.1 s of sorting, 0.45 s of encoding
and uploading, and the manifest commit. Collecting the next one overlaps with it and took 0.7 to 0.9 s, so one thread's decoding
and one thread's accumulating are the limit. Decoding batches in parallel is the next step.
