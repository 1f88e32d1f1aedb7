# Deletes that race a compaction

**Problem.** A position delete names a file and a row number, and a compaction changes both. Refunds arrive every fold,
and a merge of 10 GB takes minutes, so every merge races deletes. Public bug reports show this race as the commonest cause
of doubled and revived rows.

**Options.**

1. The metadata service translates positions when it commits. It would need each job's row map, read and write delete files
   inside its one serial commit, and lose that state at failover.
2. Keep deletes by key until publication. Then every commit waits for a key look-up in the newest files.
3. Workers translate, and the metadata service only validates.

**Choice.** The third. Two rules suffice: a fold's deletes must target files that exist, and a compaction must not change
its table's live row count. A data file's deletes only accumulate and are never duplicated, so equal counts prove that
the outputs carry them all. The first idea was to compare the set of delete files that the job had seen, but a concurrent
merge of delete files changes that set without changing any row, and would have refused good jobs. The count is also a
check on the merge itself: one that loses a row cannot be published.

**Starvation.** With validation alone, folds that run back to back invalidate every compaction, and frequent small merges
invalidate every fold. So publication goes in turns, which alternate and expire after 2 s. A compactor catches up once
before it asks for its turn, so the turn covers only the last fold's deletes. Turns are not needed for safety, and the
model test runs without them.

**The row map.** Sixteen bytes for each row would be 3 GB for a 10 GB file. Runs of consecutive rows make it almost
nothing for increasing keys, and about 3 bytes a row for interleaved ones, which go to a temporary file in 16 KiB blocks.

**No cache of positions.** The plan was a hash map from recent keys to positions in the transcoder. Small files are merged
within seconds, which would invalidate most of it, and it costs a hash insert for every new row. Instead the fold probes
the key pages, which the file reader caches, with the replaced version's LSN to choose the file. On the standard mix that
pass runs beside the encoding of rows and ends first (255-451 ms of a fold of 624-1,000 ms, development build, loaded host).
