# Locating replaced rows, and the fold at 300,000 transactions a second

All figures are from optimized development builds on 3 cores of a machine at a load average of 50 to 160. The proxy of the computed history shared those
cores and added 30 ms to each request. Each is one run, so trust CPU times and counts over rates.

## The problem

A position delete needs the file and position of the replaced row. Page servers know them for cold reads, but not for resident tables. The general search
decodes a key page and an LSN page for each row, on one thread for each partition. An earlier analysis measured 3,000 to 5,800 rows a second and 0.6 to 1.2 GETs a row on 48 billion orders.
The daily peak replaces 22,500 customers a second, and a burst 110,000.

**Roofline.** A rank in a bitmap takes under 1 µs, and encoding a delete about 0.5 µs, so 8 cores could do 5 million rows a second. Building an index decodes each key once.

## Options

| Option | Verdict |
|---|---|
| The page servers' disk cache, for key pages | Not built. Decoding a page of 4,096 keys at the measured 21 ns a key takes 86 µs, which gives 90,000 rows a second on 8 cores |
| A key index in each column file | It would spare the first build, but needs a new format, and old files would need this locator anyway |
| Positions in resident copies | Each compaction would have to update every replica |
| **Arithmetic for consecutive integers** | Chosen. It needs no memory and no request, and covers every file that a load of sequence values wrote |
| **A Roaring bitmap for each row group** | Chosen for other integers: 0.14 bytes a key if they are dense |
| **Blocks of 128 prefix-compressed keys** | Chosen for the rest: 3.2 bytes for an integer. A look-up reads one block, where a Parquet page has 32 times as many keys |

The unit is the row group and not the file, so that a build has bounded memory, and a few probes of a large file build little.

**No LSN is read.** A file's rows were all live at the watermark from which it was written, so a dead version was replaced above its file's greatest LSN. The bounds of a file with a dead version of
a key should therefore never contain the live version's LSN. The locator does not rely on that: it checks all files that the bounds admit, and leaves a key that two of them have to the general search.
**Cost:** a write that names a wrong LSN within the right file's bounds no longer stops the fold.

**When to build.** Refunds touch 1,200 of 48,000 row groups in a fold, once each, and an index for each would cost 25 core-seconds. Counting probes across folds would build all of them in the end.
So only the current fold counts: 4 probes in a row group. That regulates itself, since a fold that is behind is larger. My first plan built at 4 probes before asking page servers. By my estimate that would have tripled the
limit of 0.1 GETs a refund in `test_fold_of_cold_refunds`, so it takes 64 before the hints, and 4 after them.

## Measurements

`cargo xtask bench-fold --aged`, with folds of 400,000 transactions that replace 205,000 to 225,000 rows. The time includes writing the delete files. The last fold of each run follows a restart.
The history's ids are consecutive, so the other rows use `--index-consecutive-keys --old-refunds 0`. Their builds also had run compression turned off, or bitmaps turned off, so that the indexes have the size that gaps would give them.

| Customers | Keys | Rows a second | µs of CPU a row | GETs a row | Disk | First fold with an empty disk |
|---|---|---|---|---|---|---|
| 500 million | Consecutive | 309,000-700,000 | 1.1-1.3 | 0.002-0.003 | 0 | Like the others |
| 4.8 billion | Consecutive | 621,000-855,000 | 1.2-1.4 | 0.001-0.002 | 2 MB | Like the others |
| 500 million | Bitmaps | 502,000-721,000 | 1.2-1.7 | 0.0001-0.0003 | 68 MB | 10 core-seconds, 27 s |
| 4.8 billion | Bitmaps | 340,000-434,000 | 4.3-5.0 | 0.0001-0.003 | 655 MB | 101 core-seconds, 89 s |
| 500 million | Blocks | 243,000-405,000 | 3.1-3.4 | 0.0001-0.0003 | 1.6 GB | 14 core-seconds, 17 s |

Those files had page copies. With row blocks, eight folds on 500 million consecutive ids gave 424,000 to 940,000 rows a second, at 0.6 to 0.9 µs and 0.002 GETs each.
With 4.8 billion the bitmaps exceed their 95 MB of memory, and each fold reads them from disk again. A fold's deletes took at least 0.22 s, mostly in four round trips to the store, so these
rates are limited by latency and rise with the size of the fold.

## The fold's throughput

| Phase | µs of CPU a transaction | Threads |
|---|---|---|
| Decoding batches that are compressed by column | 1.6-4.5, mostly under 3.1 | Up to 4 |
| Collecting | 0.1-0.6 | 1 |
| Sorting | 0.3-1.6 | All |
| Row files | 3.5-6.7 | One for each partition |
| Deletes | 0.3-0.9, or 2.8 with 4.8 billion keys in bitmaps | All for locating |

That is about 8 µs, or 2.4 cores at 300,000 a second, and 68 bytes of log, or 20 MB/s. I expected one decoding thread to be the limit, as [the earlier entry](fold-speed-and-memory.md) says. But the feed has since
come to decode a reply on four threads, and a reader that is behind gets replies of 1 MiB. The only serial phase allows over 1.6 million a second, so nothing was changed.
A real transcoder folded a backlog of 1,194,550 transactions in 4.8 s, on 3 cores that it shared with the whole cluster, at 6.2 µs each and with 1,100 MiB of its 2 GiB.

## Compaction at that rate

`bench-fold --compact` gave the CPU time of merging a row: 2.5 µs for an order, 0.75 for a line, 0.6 for an index entry, 2.2 for a customer and 1 for a delete. With row blocks, and less load, they were a quarter lower.
A merge of 8 files took 3.2 s for 1 s of CPU.
The example `compaction_load` runs the real planner and scheduler on descriptors with those costs, 2 s of waiting for each job, and 8 cores. After 600 s at 300,000 a second:

| Workers, and those for jobs up to 64 MiB | Unmerged files of folds | Busy cores |
|---|---|---|
| 8 and 4, as before | 580, and growing by about one a second | 3.1 |
| 8 and 3 | 455 | 3.3 |
| 16 and 4 | 70, steady | 4.1 |
| 16 and 5, as now | 65 | 4.1 |

The cores were never the limit. Under a backlog a merge takes up to 32 files, which exceeds 64 MiB, so half of the workers idled. There may now be two workers for each core, and beyond the first four only a quarter take short jobs.
The first change gains most. The default four workers keep up at 40,000 a second, with 0.6 cores, and leave 1,030 files at 200,000.
No real compactor was run at 300,000 a second.

## Leveled indexes, simulated

[The decision on key ranges](row-blocks-and-key-ranges.md#the-decision) asks for this before it is built. A script merged intervals of uniform keys, with files of 512 MB, and counted from 24 to 48 billion index entries of 14 bytes.
It models the rules and does not run the planner.

| Policy | Run of level 0, MB | Rewrites of an entry in large files | Most large files for a key | Largest job, GB |
|---|---|---|---|---|
| Today: four overlapping files of a level are merged | 192 | 5.2 | 15 | 2 |
| 3 levels, ratio 10 | 192 | 28 | 5 | 9.8 |
| The same | 512 | 18 | 5 | 10.8 |
| 4 levels, ratio 6 | 512 | 15 | 6 | 8.7 |

Five files for a key cost 3.5 to 5.4 times today's rewrites: at 40,000 transactions a second 0.3 to 0.5 cores and 7 to 11 MB/s (computed). The largest job merges level 0 with all of level 1, and takes
7 minutes on its one core. A burst of 200,000 a second fills level 0 in 3 to 9 minutes, so that job must be divided by key range first. Nothing of this is built.

## What remains

- **Writes that name no LSN**, such as the deletions of index entries, still take the general search. A row that an index finds and no delete names is the live one, whatever other files hold, so the newest files could be tried first.
- **A standby has no indexes.** With gaps among 4.8 billion keys, its first fold takes 13 s or more on 8 cores (computed). It could build the indexes of the files that delete files name.
- **A merge reads each input like a short scan**, starting with single pages, which is probably most of its waiting. Reading ahead from the start needs up to 64 MB more for a single input, and was not tried.
- **The general search stays**, for those writes, for damaged files, and for row groups with few probes.
