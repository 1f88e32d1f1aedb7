# Review of the range cache

A model that did not write [the range cache](range-replica.md) read it, and tested an optimized build with two compute nodes, lock-free commits
and `range_cache_min_reads = 1`.

## What broke

[An open scan continued at the speculation's position](../bugs/open_scan_reads_at_speculative_position.md) after a read of the past. Reading found it:
a partly cached scan is the first that stays open during a speculation, so each holder of its position was checked.

## What held

The cases marked * also ran with `injected_delay_ms = 10`.

| Case | Size |
|---|---|
| Lock a parent, count its children, insert one*: an increment, FOR NO KEY UPDATE, UPDATE, an advisory lock, an upsert | 5 clients, a fifth of the calls in blocks, 167 to 199 parents each |
| A parent's DELETE or key update against its children's inserts*: NO ACTION, CASCADE, SET NULL, deferred, ON UPDATE CASCADE | 199 parents each |
| ON CONFLICT, MERGE and deferrable unique indexes on a cached absent key | 153 to 199 keys each |
| Random queries against a full scan on the other node*, also within speculations and after evictions: negative and extreme integers, block bounds, nulls, descending, text, numeric and composite keys, GIN, LIMIT, backward scans | 7,040 queries |
| Scrolling cursors over partly cached ranges, `waterline.read_lsn`, SERIALIZABLE write skew, COPY* | Fixed schedules |
| A job queue with SKIP LOCKED, sums over rebased increments, `max + 1` after an increment* | 5 clients, 600 rounds |
| `bulk_load_threshold = 0` and `waterline load` into a table with cached empty ranges | Fixed schedules |
| A killed or paused leader, a compute node paused for up to 14 s, and both, under readers and writers | 7 faults, 31,505 operations, no error and no stale read |

## The slow failover test

`test_ranges_stay_exact_across_gaps_in_the_change_stream` had taken 53 to 87 s in four concurrent runs. Seven runs of its steps, beside one other cluster, took 11 to 13 s each.
Half of that was the cluster's start, and no statement took more than about a second. Under the faults above, only the clients of the paused node waited more than 1.5 s, and at most
1 s longer than the pause. The test itself took 7 s with an unoptimized build. No hang was found. The four concurrent runs were not repeated, so their cause is not known.
