# Keeping the hot rows

## Problem

A restart deleted a page server's layers, so a rolling upgrade made every row cold. An eviction did nearly the same: it counted files
that cold reads still referenced, and each evicted layer caused more cold reads.

## Restarts

The options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where replay starts | At the newest watermark, as before. Saved layers catch up in a second store and are then linked below. | Starting replay at the checkpoint needs its control state, serves a resident copy that is ahead of the applied position, and has no answer to a truncated log. Linking below is also what a copy from a peer needs. |
| Proof that a disk belongs here | The random id of a manifest that the bucket still has, and no version above its watermark | A cluster id survives a restore from a copied bucket, after which LSNs can name other commits. The log may no longer have the last record to compare. |
| Torn files | A chain of checksums from the checkpoint to each page | `fsync` of each layer competes with the log on a shared disk, and the peer covers a power loss. |
| The gap above the checkpoint | Flush every 10 s; read the gap from the log, or else from the peer | Letting checkpoints hold back truncation makes the log wait for a dead server. |
| Copying a peer | Stateless requests for LSN intervals, newest first | Copying files needs a pinned view for many minutes, and moves the shards of others too. |

One hole was found by reading. A server that runs through `accept-data-loss-risk` may hold lost commits below a later watermark,
and the documented cure was to restart it. The override's jump in the Raft term now serves as a timeline number.

A copied interval may lack a deletion that the peer has purged. That is harmless only if the older intervals come from the same
peer, so a shard has one source, and saved layers are joined to a peer's intervals only above its purged position.

With 5 million resident rows (278 MB on disk, a memory budget of 256 MiB), recovery took 1.5 and 5.9 ms, and none of the next 20,000
random reads was cold. Anonymous memory was 65 MiB.

## Eviction

Only linked layers count toward the threshold, and a cold read no longer holds a view. Replicas are staggered by threshold. Time
slots were rejected because the useful distance depends on how fast the disk fills.

## Many layers

Key bounds in one array stop a read of a new or recent key at the newest layers, and a scan opens a layer only when it reaches it.
Random keys still test one filter for each layer. An index from key hash to layer would end that, but needs about three times the
filters' memory, which is already the scarce budget. Copying rows upward after a deep read would make a read-only load evict.
