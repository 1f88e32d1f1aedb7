# Key ranges in the row cache

**Problem.** A read through a non-unique index, a join or a range ran at 0.3 to 0.45 of stock PostgreSQL. Each made its backend wait for a page server
although nothing had changed, and each ended a speculation. The row cache could not hold ranges or absent keys, because the change stream omits inserts.

## Options

| Option | Verdict |
|---|---|
| A B-tree in shared memory with versions and complete intervals, fed with whole keys | Not built. It needs lock-free readers, splits and its own eviction, and it would slow reads by key |
| Hashes of every written key's first column, sent to every node | Not built. At 300,000 transactions a second that is about 1.5 million more hashes a second for each node, whatever it holds. In TPC-C one write would invalidate a warehouse |
| Range entries in the existing ring, located and invalidated by the hash of a *scope* | **Chosen.** One ring, one writer and one position. [The manual](../../docs/internals/row-cache.md) has the design |
| Fills only above a subscription's confirmed position | Not needed. The stream already had a bit for each group of written tables, and a kind that a reply does not list falls back to it. So no race between a fill and a subscription exists, and cluster version 5 works without one |
| Widening a miss to whole blocks | Rejected. With a composite key a block can have millions of rows. Merging the parts that scans read anyway reaches the same coverage |
| A writing speculation validates its ranges at a read position, under real locks | Rejected. One look-up by name would cost a TPC-C payment its increments. The leader already has the subscribed scopes' hashes, so it validates them at the commit's LSN |

A scope's read travels as a `CachedRead` with a reserved column mask. A second list would have had to be added to each of the places
that copy, count or test a speculation's reads, and one omission would have been a phantom.

## Measurements

An optimized development build, one compute node, 64 clients, prepared statements. All servers and pgbench shared 4 cores of a machine with a load
average of 70 to 110, so rates are noisy and the counts are what matters. Two alternating runs of 4 s after 15 s of warm-up. Each cell is off → on.

| `bench-suites --only` | Backend waits | Page server scans | Backends, µs | Gateway, µs | Page servers, µs | Per second | Peer |
|---|---|---|---|---|---|---|---|
| `read-index` | 1.00 → 0.005 | 1 → 0 | 77, 130 → 34, 32 | 62, 101 → 52, 48 | 24, 40 → 4, 4 | 17,867, 10,311 → 26,902, 29,116 | 34,965, 48,718 |
| `read-join` | 1.00 → 0.004 | 1 → 0 | 138, 127 → 48, 37 | 92, 91 → 62, 53 | 34, 35 → 6, 4 | 11,252, 11,691 → 21,766, 26,725 | 36,419, 33,007 |
| `read-range` | 1.00 → 0.008 | 3 → 0.004 | 207, 177 → 69, 54 | 134, 116 → 66, 55 | 88, 77 → 6, 4 | 6,901, 8,193 → 19,354, 24,372 | 58,947, 50,342 |
| `read-unique` (rows only) | 0.004 → 0.004 | 0 | 26, 26 → 24, 25 | 51, 55 → 54, 49 | 4, 5 → 5, 4 | 27,835, 24,515 → 23,884, 28,335 | 52,754, 42,551 |

The remaining waits are the one call in 256 that tests its prefetch hints. On these 4 cores the reads reach 0.33 to 0.81 of the peer, and so does
`read-unique`, which never used a page server. What remains is the gateway's fixed cost of about 50 µs, half of it in the kernel, and mostly
polling and context switches. Look-ups of ranges are about a tenth of a backend's time in `read-range`. The ratio on 32 idle cores was not measured here.

With 32 clients, beside other tests on the same cores, and so at rates too low to warm the cache fully:

| Suite | Backend waits | Page server scans | Discarded attempts |
|---|---|---|---|
| sysbench, one run | 6.9 → 4.8 | 12.0 → 5.7 | 0 |
| TPC-C with lock-free commits, two runs | 13.6, 12.7 → 12.8, 12.9 | 1.45, 1.42 → 1.06, 0.91 | 0.041, 0.046 → 0.025, 0.020 |
| An ORM's checkout, one run | 3.0 → 3.0 | 0 | 0 |

**A wrong guess.** Speculating on ranges was expected to remove many of TPC-C's waits, and removed none that these runs show. By the code,
they come from rows that are not cached yet, the limit of eight misses, and `LIMIT 1 FOR UPDATE`. The checkout reads no range.

## What the tests catch

With the leader's validation of scopes removed, counting a parent's children under its lock exceeds the limit, and a speculation misses a phantom.
In the same build a scan did not convert the own increments in its range, and the test of that failed too. All are in
`tests/transactions/test_range_cache.py`. With `range_cache_min_reads = 1` the program test gave 599 valid histories, 1 undecided and none invalid.

## Limits

- Another node's write ends a whole scope, and an update of any column counts. Nothing refills it before the next miss.
- A range over text or timestamps without an equal leading column depends on the whole table, and is found only by an equal first bound.
- A node's second commit to a scope discards it, if both arrive in one reply of the change stream.
- Any DDL discards all ranges.
- A miss ends a speculation instead of reading the range within it.
