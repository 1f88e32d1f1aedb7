# Reads by key in the gateway

**Problem.** A read by key passed from the gateway to a backend and back, although the gateway had already fetched its position and its row.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| What is certified | (a) The executed plan. (b) A second analysis of the text. | (b), if the executed plan scans the primary key. A custom plan has folded its arguments: `id = $1 AND 1 = $2` looks like a plain read. (b) also serves all three protocols with one matcher. |
| Catalog changes | (a) A local counter. (b) The schema position in each read position. | (b). It needs no clock, and covers a change that the node has not applied. |
| Table locks | (a) None. (b) The [proxy of detached blocks](detached-blocks.md). | (b). Under (a) LOCK TABLE would stop no reader. The certifying backend grants the lock to the proxy. A read lists it in its session's slot and then compares the proxy's generation, so each strong lock request discards all plans of the node. |
| Own writes | (a) Refuse tables that the block has written. (b) Resume the suspended transaction. | (b), which is the backend's code for the same read. |
| Time zones | (a) The bundled database. (b) PostgreSQL's transitions, in the plan. | (b). The two databases can differ. |

Only the chosen options were built.

## Gain by itself

A development build on 12 cores, which also ran the client and compilers. Two alternating runs of 3 s, switched by `waterline.enable_gateway_reads`.
Such rates vary by a factor of two or more, so the CPU times say more. They are µs for each transaction.

| Load | | Per second | Gateway | Backends | Log | Page servers |
|---|---|---|---|---|---|---|
| Reads by key, 256 clients | off | 85,478, 85,443 | 35, 32 | 15, 15 | 4, 4 | 2, 1 |
| | on | 105,586, 97,680 | 30, 29 | 0.5, 0.3 | 4, 5 | 4, 2 |
| | peer | 214,225, 224,724 | | | | |
| One client | off | 3,021, 3,674 | 408, 356 | 54, 39 | 87, 70 | 30, 23 |
| | on | 3,051, 4,332 | 362, 315 | 2, 2 | 117, 73 | 36, 23 |
| | peer | 11,192, 12,821 | | | | |
| sysbench, 64 clients | off | 875, 943 | 2,806, 2,644 | 3,149, 2,772 | 1,000, 951 | 1,396, 1,397 |
| | on | 1,172, 1,060 | 2,118, 2,329 | 2,143, 2,286 | 756, 781 | 1,084, 1,186 |
| | peer | 4,371, 4,925 | | | | |

With 6 event loops instead of 4, in another cluster, reads went from 50,558 and 51,221 a second to 73,105 and 89,300. The checkout has one such read, and its gain is below
the noise: 2,768, 4,597 and 3,966 a second off, 3,149, 3,984 and 3,804 on, and 5,361 and 5,878 in the peer's first two runs.

## What remains

- **The sockets.** The guess was that the gateway's own time would halve. It fell by a tenth: the kernel has 59% of an event loop's samples, and no function
  of the gateway has 4%. At 28 µs a read, removing all of the gateway's code would leave about 17.
- **One client** waits for a majority of the log, which it reaches through the gateway's storage thread. That is six passes between threads against the peer's two.
  A connection for each event loop would save two of them, and only a lease all four.
- **The order workload** has no plain read by key, so it gains nothing.
- **sysbench** still takes a read position for each of its 14 queries. Its profile is flat.
- **TPC-C** makes 18 storage requests for each transaction. By the code, most are the lock on each stock row and Delivery's steps for each district.
