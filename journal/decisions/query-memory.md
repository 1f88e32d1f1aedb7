# Memory limits in the query server

**Problem.** A statement must stay inside the node's budget. DataFusion's sorts and aggregates spill; its hash join does not. Large joins [now spill by themselves](query-joins-and-caches.md), and the restart below covers the rest.

- Always using sort-merge joins would bound memory, but would sort both sides of every report. Instead a statement starts with hash
  joins, and is planned again with sort-merge joins and two partitions if it runs out of memory before its first row. Both attempts read one
  snapshot. The failed attempt is wasted work.
- `FairSpillPool` failed the test, a full join of two inputs of 2 million 110-byte rows in a 128 MiB pool: `ExternalSorter` was refused
  its first 1.9 MB with 1.3 MB left. Merges count as unspillable and may take the whole pool, which leaves the sorters a share of nothing.
- `GreedyMemoryPool` was not tried: it also lets one operator take everything.
- The pool that we use gives three quarters first come, first served, and keeps the rest for consumers that hold little. With it, and
  batches of 1,024 rows in the second attempt, the test passes. The two changes were not measured apart.

Changes above the watermark are held in memory for the scan, and count against the pool. If they do not fit, the scan waits for the next
fold instead of spilling them: they are about to become files anyway.

**A sort that could not spill.** The third report on 10 million orders failed with the default budget: `ExternalSorterMerge` was
refused 31 kB with exactly three quarters of the pool in use. A sort spills only when it is refused memory, and spilling starts by
merging its batches, whose cursors were refused at the same limit. The 10 MB that DataFusion sets aside for this hid the fault in the
test's 128 MiB pool. Operators that can spill now stop at half of the pool, and the others at seven eighths. Three attempts to
reproduce the failure with `generate_series` inputs failed. With tables of 3.5 million orders and 7 million lines and a budget of 512 MiB,
the old pool failed two runs of three, and the new one none. That is too large for the test suite, which checks the pool's limits instead.

**Reads that timed out.** On separate machines under load, two of four runs had statements fail with an object-store timeout. Reading the
code showed two causes; the runs did not tell them apart. Scans spawned their fetches on the runtime that executes joins, so a 4 s read timer
could expire while the response sat in the socket. And the `object_store` crate requests a failed body again only within `retry_timeout` of
the first request. Its `SpawnedReqwestConnector` would have moved the HTTP calls, but not the reader's own timers or the page-server calls,
so all planning and fetching moved to the I/O runtime instead.
