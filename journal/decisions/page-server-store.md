# The page server's store

## Problem

A page server must answer a point read at any position above its horizon in a microsecond or two, scan changes in key
order, cache cold rows, and evict, all while it replays about six rows for each order. The hard invariant is that evicting
a key's newer version never uncovers an older cached one.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where cold rows are cached | As ordinary versions in the memory table, with their original LSNs | A separate row cache needs an invalidation probe for every replayed row, cannot spill to disk, and sends a snapshot read just below a row's first update back to object storage. |
| Partitioning | One stack of layers for all shards | One stack for each shard, or for each of 16 stripes, parallelizes replay, but a range scan then opens 160 to 2,500 cursors. More page servers give the same parallelism. |
| Memory table | Arena and hash index; the ordered index is built on the first scan or flush | A skip list or B-tree pays for order on every replayed row. The main job's transactions scan nothing. |
| Restart | Delete the layers and start from the manifest | Reusing them keeps the hot set, but unsynced files must then be proven to be a gap-free suffix of this log. Warm-up recovers the part that matters. |
| A shard that arrives later | Replay it from then on; serve it when the watermark passes | A second replay from the manifest has to be spliced under newer layers. The cost of waiting is one fold. |
| Residency | A complete bottom layer for each resident table | Caching by use alone costs one 30 ms read for each of 500,000 customers after an eviction. |

The first choice makes the invariant structural. Only a key's newest version is ever cached, and it goes on top of the
stack, so every later version lies above it and is evicted after it. The same mechanism gives rows in use a second chance:
a read from an aging layer copies the row up.

A wrong first guess: a joining shard could be replayed from the batch in which it was first fetched. A transaction whose
intents began earlier would then commit with rows missing, and leave an older version visible. The shard now waits until no
undecided transaction predates its first fetch.

The choice for restarts was later reversed; see `layers-across-restarts.md`. `crates/pageserver/tests/store` checks every read against a model, through flushes, merges, evictions, late cache fills
and shard moves.
