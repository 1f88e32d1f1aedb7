# Review of online index builds

A model that did not write the feature ran each case once on 30,000 cold rows, followed by `waterline verify`.

| Case | Result |
|---|---|
| A paused builder continues after another node has completed its job | [A bug](../bugs/superseded_build_invalidates_index.md) |
| REINDEX on another node beside a running or canceled build | Exact |
| Before the resumption: ADD and DROP COLUMN, ALTER TYPE, dropping the primary key, TRUNCATE, replacing all rows | Exact |
| Before the resumption: 16 s of updates, evictions and compactions with a retention of 2 s | Exact |
| Two updates of all rows and an eviction during a unique expression build, without a primary key | Exact |
| On each node, an open block that increments the indexed column, and an older snapshot | Exact |
| 12 kills at random times of a build, one of them of its compute node | Exact |

Not tried: a cluster of format 3, and a restore.

## Open

- The cleanup checks its job before its commit, not in it. A precondition in the log leader would close that interval.
- The file check of `verify` counts no concurrently built index, probably because its coverage stays `Invalid`. Its entries are still recomputed.
- Updating 3,000 cold keys of a deferrable unique constraint takes 7.6 s, and 8.0 s after a concurrent REINDEX, in one run each on a loaded machine. So the build is not the cause.
