# Memory limits in the query server

**Problem.** A statement must stay inside the node's budget. DataFusion's sorts and aggregates spill; its hash join does not.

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
