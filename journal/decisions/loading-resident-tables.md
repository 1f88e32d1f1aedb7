# Loading resident tables

**Problem.** A page server read a resident table from the column files in one ordered scan, on its background runtime, which has two threads on 8 cores and also serves
the cold reads. Any error discarded the progress. So a load that outlasted the retention, which at 4.8 billion customers the default does, lost its files and started again without end.

## Options

| Option | Verdict |
|---|---|
| A lease on the manifest for the whole load | Page servers have no session, and so no lease that ends with them. It would retain every replaced file for hours, and a failed GET would still discard the progress |
| **Continue behind the last key, on the newest manifest** | Needs no lease. The rows then have several positions, which the merge of transfers between replicas already handles. Only an interrupted load pays for that merge |
| Each server decodes 1/N of the keys and sends rows to their replicas | It would divide the decoding by N. But it needs every server at once, and a new protocol. Not built, since a server's own cores suffice for 500 million rows |
| **Key ranges on all cores, and one writer** | The ranges' buffers are bounded, and the result is one file, as before |

## Measurements

48 million aged customers of the computed history, on two page servers that each kept all shards, with release builds on 16 cores of an overloaded machine. One run each: 32 s before,
and 20 s after, for 44 core-seconds instead of 38. The copy takes 65 bytes a row. With all shards kept, the one writer is the limit.

## What I had not expected

A transfer from other replicas failed whenever a shard moved away during its merge, with a message that blamed eviction. Shards move one at a time after a failure, so four attempts were
sometimes not enough, and the server then read the whole table. `test_outage_reloads_resident_tables.py` failed that way in two of four runs on an unoptimized build. A copy now leaves out the shards that have gone.

A load does not survive its process. That would need a checkpoint of the unfinished file's index.
