# Costs that grew with the history

A model that tested scale found five costs that grow with the stored data, and not with the work. All figures are counts from one run of
the named test, on development builds and a busy machine. "Before" is cd63ffc.

## Idle partitions were fetched at every manifest

Each manifest prefetched the greatest keys of every table. Once those exceeded the index cache, they evicted each other.

| `test_cold_partitions_are_prefetched`, 10 manifests | Before | After |
|---|---|---|
| 36 partitions of 50,000 rows | 2,593 GETs, 954 MB | 40 GETs, 22 kB |
| 1,000 partitions of 2,000 rows | 73,636 GETs, 2.9 GB | 40 GETs, 23 kB |

| Option | Verdict |
|---|---|
| Only tables with recent inserts | A rarely written table would lose its inserts in an outage, however small the database is. |
| Only tables whose files changed | Cold reads would evict an idle table's filters for good, and a restart would still read every table. |
| **The last fold's tables, then the others by their last insert, up to half the cache** | Chosen. |

The manifest does not tell the size of key pages, which is near 0 for dense keys and megabytes for random ones. So a table is admitted by
an estimate once, and by its measured size afterwards. The first draft took the last fold's start from the manifest, but a compaction's
manifest does not have it. It also skipped the watermark's filters before the first eviction, which `test_insert_after_eviction_in_outage` caught.
**Cost:** an insert below the greatest key of a table beyond the budget needs the store.

## A purge beside refunds rewrote the table twice

A data file is due if one of its delete files begins at or below the request. A merge of an old delete file with a new one made
the purge's own outputs due. Storing each data file's merge watermark would fix that with a new manifest field. Leaving old delete files
unmerged would let them accumulate under repeated requests. Instead, the files on each side of the last request are merged separately.

`test_purge_beside_refunds` wrote 2.04 times the table before, and 1.05 after. **Cost:** during a purge a data file may have 16 delete files instead of 8.

## A page server's outage reloaded resident tables

A copy had to cover all shards of its server, and shards are hashes, so each server that gained one read the whole table.
A longer delay before replacement would help only reboots, and leave one replica for longer. Now a server fetches only the missing shards
from their replicas, with the existing range request, and merges them with its copy.

One LSN for the whole transfer would fail after the one to two minutes of history that a replica keeps. So each page is read at the current
watermark, and the merge with the server's own layers makes the result exact at one LSN. The store's model test reads each row at a random LSN.

In `test_outage_reloads_resident_tables` one of six servers is lost and returns with an empty disk: before, 6 reads of the table had finished
when the placement was restored, and now there is none.
Counting bytes gave 1.5 tables after the fix, with no table read in the logs of the next run: the bytes include the catalog and each fold's files.
**Cost:** a source scans its whole copy for each receiver, and the receiver rewrites its own. The shards still move twice for a reboot of over 30 s.

## A fold located each replaced row again

| Option | Verdict |
|---|---|
| The position in the write | It would pass through row versions, both row caches, the write set and the log, at 24 bytes or more each. |
| A disk cache on the transcoder | A refund of a random old order misses it too. It is the right answer for resident tables, and is not built. |
| **The fold asks the lock owner, which remembers its cold reads** | Chosen. Nothing stored changes, and no answer means a search. |

A hint is a fact about an immutable file, for an exact key and LSN. The only check that it needs is that the file is in the fold's manifest.

With 600 refunds in 332 files and an empty cache, `test_fold_of_cold_refunds` took 0.87 GETs a refund before, and 0.002 after.
**Cost:** a round trip to each lock owner for every 2,048 replaced rows, also hot ones, and 1/96 of a page server's memory. The effect on the folding rate
was not measured. Rows of resident tables are never read cold, so they gain nothing.

## One failed request restarted a fold

Folds had the 6 s of retries that suit a waiting statement. If 80% of GETs get 503, about one request in 100 exhausts them. The reads of folds
and compactions now retry for 30 s. By itself that took the same test from one restart to none. Writes keep 6 s, so `waterline status` names an outage as soon as before.
**Cost:** a failure of reads alone is reported after 30 s.

## A delete was rewritten for each few new ones

A data file with more than 8 delete files had its four sparsest merged. Once five of them were large, that rewrote a large one each time.
The figures are from a port of the planner's rules for deletes: 7,000 data files, 1,200 random deletes in each fold of 3 s, one plan for
every 8 folds, and jobs that finish at once. The port is optimistic. The real planner, with a plan for every fold, took 19 rewrites after 3 hours
and 38 after 7 with the old policy, and takes 8.9 after 5.3 hours with the new one. It was not run for longer.

| Policy | Rewrites of a delete after 1 day | After 3 days | Mean delete files for a data file |
|---|---|---|---|
| The four sparsest | 23.1 | 48.0 | 6.4 |
| **The neighbours in density whose merge multiplies the density most** | 12.3 | 21.7 | 6.5 |
| The same, counting only files of 65,536 rows or more | 6.7 | 10.3 | 8.5 |

The last meets the goal of 15, but a cold read may need every delete file of its data file, and a small table would have up to 21.

## Small files of random keys were not merged

Small files were grouped by the large file that precedes their maximum key. A fold of a few random keys ends anywhere, so each group
stayed below the 8 files of a merge: 80 folds of 3 orders left 100 index files. One group for the whole table would merge the remainders between
the large files of increasing keys into files that span them all. Instead, groups whose bounds overlap are joined.
**Not solved:** folds of a single key do not overlap, so up to 7 of their files may remain for each large file. No key is in more than 12.

## Filters of random keys

An insert probes about 14 filters at 4 TiB, and at 12 bits a key each has 0.5% false positives, so 7% of inserts wait for a GET. Row groups whose keys
compress to 10 bytes or more now get 20 bits. Readers derive the layout from the size, so the format is unchanged. Dense keys keep 12, since
their filter would otherwise be several times the keys. **Cost:** one byte for each such key, in the bucket and in the caches.
Leveled compaction of indexes, which would cut the number of files, is not built.

## Not done: a cold row in one GET

`page_copy_percent = 100` gives 1.2 GETs, and 141 stored bytes an order instead of 115. The goal for storage is 130, so the default stays.

## Independent test of row positions from page servers

No fault was found in one run on a development build of 5f0a425, with two page servers, 1 MiB files and a cold table of 16,000 rows with a secondary index.

- **Writes**, before and after each event: single, batched and repeated refunds, key changes, key swaps in one transaction, deletes with reinserts, upserts,
  and deletes rolled back to a savepoint.
- **Events:** compaction, purge, a killed page server (twice), a killed transcoder, reads by a snapshot older than a fold and an eviction, ADD and DROP COLUMN, a rewrite by
  ALTER TYPE between refunds of one transaction, VACUUM FULL and REINDEX. The writes also ran for 45 s beside loops of purge and eviction, and for 45 s beside
  eviction and background compaction.
- **Checks:** at each of 12 checkpoints, every key and refund count in PostgreSQL, the query server and DuckDB equalled the client's model, and
  `waterline verify` passed. Folds used over 32,000 positions from page servers, beside 1,142 compactions.

Not tried: partitioned tables, damaged files, a change of the shard layout, and a restore.
