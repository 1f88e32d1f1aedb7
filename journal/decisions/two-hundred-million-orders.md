# The main job on 200 million orders

This entry describes commit 6f70970. Of its changes, only the event loops were ported with it.

The figures are in that commit's `docs/sizing.md`. Each trial below is one run.

## Getting the history in

- **The store.** The files take 27 GB, or 71 GB with UUID keys, and a machine had 23 GB. A network block device would send every byte through one
  machine twice, and MinIO stripes each ranged GET over its nodes. Neither was tried. The built-in store now spreads column files by a hash of their keys.
- **Customers' totals** need all their orders. Orders are assigned by a permutation that can be inverted, so each chunk of customers computes them alone.
- **UUID keys are loaded in key order.** In random order, a billion uniqueness checks against several files each would have needed millions of GETs for false
  positives (computed). The history's files therefore overlap less than those of a table that grew that way.
- **Memory.** `memory_budget` alone proves nothing while the operating system caches the layers, so huge pages took all but 2.5 GiB of each machine.
- With six page servers the log nodes filter each feed, and replay waited for their filter threads during the load. That was not changed.

## What degraded

With `bigint` keys the main job needed no change. Everything else showed only at size.

| Fault | Before | Change | After |
|---|---|---|---|
| ANALYZE took its 64 runs for a uniform sample. It estimated 86 lines for each of 10 million orders and 1,608 for each of 200 million, and above 64 a join reads row by row | A customer's page in 11 rounds, 190 a second | The first key column is estimated from adjacent rows | 3 rounds, 540 a second |
| Parallel loaders and cached sequences interleave files. A row in the smaller one fetched its key page first | 26 of 100 pages above four rounds; 2.1 GETs an order, and 2.4 at 200 million, where a page took 3 to 6 rounds | Dense keys fetch their values at once | 1 of 100; 2.0 GETs |
| The gateway gives up a prefetch after 250 ms, and the backend repeats it | 4 GETs an order at 300 ms of latency | Concurrent reads share requests | 2.2 |
| Each check of a random key opened a file on a blocking thread | 206 µs of page-server CPU per transaction at 4 million orders | A read that never blocks, 16 bits a key, short key pages, and the slices of all replicated shards | Not measured alone |
| A fold fetched the whole key column of `customers`, 1.7 GB | Folds of 15 to 25 s | A disk cache on the transcoder, and short pages for up to 64 keys of a row group; development build | 4 to 11 s |
| A page server with 1 GiB, after loading a resident table | 1,085 MiB | Freed memory is purged at once below 2 GiB | 745 against 746 and 781 side by side, without that load; 859 with UUID keys |
| Loading a resident table read one range at a time: 170 s for 100 million rows | 10.3 s for 12 million | It reads ahead | 6.4 s |

The gain in memory is thus not shown for the case that exceeded the budget.

## The miss with UUID keys

They keep 67 to 80% of the rate. A page server had 1.5 GB of filter slices and indexes, of which the operating system cached 0.4, and 45% of the checks
went to the disk through another thread. The first guess, from a mean of 29 ms for those checks, was a queue; that mean was the warm-up, and the steady
one was 1.4 ms. Not tried:

- Slices aligned to blocks, with a checksum for each block. A probe would read one block, not two or three.
- A filter on the first key column, so that an order's lines need one probe.
- Fetching the filters before a manifest or a horizon is used, as for increasing keys. That would remove the 20 s after a full eviction.

## Idle gateways that spun

Two idle compute nodes had event loops at 100%, polling without ever yielding the core. A loop calls a turn busy if it takes six times the shortest
turn so far, so one reading of a stalled clock would make all later turns busy. That cause was inferred from the system calls and the code. The
minimum now creeps up; the fix has not run on those machines. The UUID runs, large and small, had the fault.
