# Row-group and page size

## Problem

Large row groups scan with few requests, but a row's pages then lie far apart, and a cold refund needs a GET for each
column. Small row groups turn that around. One reader serves both, because it merges nearby ranges, so the layout is only
a writer option.

## First round: 100,000 orders

| Rows per group / page | Bytes per row | Point read: GETs, KiB, p50 ms, p99 ms | DuckDB: s, GETs |
|---|---|---|---|
| 1M / 4,096 | 42.4 | 11.0, 303, 37, 190 | 0.27, 5 |
| 1M / 1,024 | 47.1 | 11.2, 213, 36, 197 | 0.27, 15 |
| 8,192 / 8,192 | 42.9 | 1.0, 321, 40, 73 | 0.59, 41 |

Smaller pages cost 11% more storage and gained no latency. The file was smaller than one large row group, which flattered
both other layouts: the large groups' columns lay close together, and the small groups looked only twice as slow to scan.

## Second round: 10 million orders

The table is in `docs/operations/sizing.md`. Groups of 8,192 rows made DuckDB 13 times slower, not 2. Groups of 131,072 rows saved a
quarter of a read's GETs and nearly doubled the scan, so no group size serves both.

The conflict exists only because one copy of a page must serve both kinds of read. Options:

| Option | Verdict |
|---|---|
| Interleave the columns' pages | Parquet requires contiguous chunks. Disguising other columns' pages as skippable ones would make every scan fetch every column. Not built. |
| Put the small columns next to each other and fetch them whole | One GET of about 2 MB in place of eight. Not built. |
| Cache the Parquet files on the page servers' disks | Shards are hashes, so every page server would need the whole table. Not built. |
| A row-format copy of each file | A second encoder and decoder, and all or nothing. Not built. |
| **Copy the encoded pages, sorted by row, into a section that Parquet readers skip** | Chosen. No new encoding, the same checksums, and any share of the columns. |

Every column costs a GET whatever its size, and half of the columns of `orders` take under half a byte a row. Copying
those, for 4.4% more bytes, takes a read from 15.2 GETs to 9.0. Copying all takes it to 1.0, and its p99 from 195 ms to
46, since only one request can land in the store's tail. Scans skip the copies.

## Choice

1M / 4,096, with 5% for copies. For the reference user 100% is far cheaper, about $75 a month of storage against $3,300 of
requests. It is not the default because it doubles the bytes of every table, read cold or not, and the target is 78 bytes an
order. A setting for each table would be better than one for the cluster.

## Files of rewrites

A look-up searched every file whose bounds held the key at once. Each file of rewrites spans all keys, and a large one has
no filter, so it cost a key page and usually a page index. They are now searched only if the other files have no live
version. With six such files, a read of a row that was never rewritten touches 1 data file instead of 7. A rewritten row
pays one or two more rounds.

## Third round: two requests and 64 KiB by default

The targets became 2 GETs and 64 KiB for a cold row, within 130 bytes an order and with scans no slower. Copies of the Parquet pages
themselves cannot do that: 64 KiB needs pages of about 1,000 rows, which the first round showed to cost 11% more bytes, twice over, and
which every scan would then decode. So the copies are now encoded separately. The Parquet pages could then grow to 16,384 rows, and
the length of the copies follows from the row group's measured width.

3 million orders with 1% refunded, 30 ms of latency, 100 random statements through PostgreSQL after an eviction, one run. The machine
had a load average of 110 to 240, so only the counts are reliable. The second and third clusters are copies of the first, upgraded.

| Layout | Bytes per order | An order: GETs, KiB | Its lines | A refund | Refund p50, p90 ms | A month, 400 refunds/s and 48 billion orders |
|---|---|---|---|---|---|---|
| Before: 5% of the 4,096-row pages copied | 72.0 | 8.8, 177 | 5.7, 25 | 13.0, 323 | 73, 136 | $5,470 |
| **Short copies of all but the largest column** | 115.0 | 2.1, 44 | 1.8, 21 | 3.6, 66 | 75, 86 | $1,620 |
| Short copies of all columns | 141.3 | 1.2, 44 | 0.9, 21 | 2.0, 71 | 74, 108 | $985 |

Full copies are the cheapest for this user, but exceed the 130 bytes, so they stay a setting. The excess over 2 and 1 GETs was not
traced; the Rust test with a cached index counts exactly 2 and 1.

Five reports, alternating, in seconds. The wall times follow the rising load:

| | DuckDB, wall | DuckDB, CPU | Query server, wall |
|---|---|---|---|
| Before | 7.4, 8.4, 9.9 | 13.3, 14.1, 14.7 | 2.8, 5.0, 4.1 |
| After | 7.4, 9.6, 10.2 | 12.5, 12.7, 13.5 | 3.5, 3.9, 4.2 |

Folds write no copies, so their encoding is unchanged. Compaction decodes each finished chunk and encodes it again. Keeping a second set
of column writers would save the decoding, but needs the page length before the width is known. Rewriting the 3 million orders took
16.2 s, against 12.9 s for the old build's merge of them: single runs under different loads.

CPU seconds for a bulk load of a million orders, alternating, at a load average near 150: the transcoder took 5.3, 4.6 and 6.2 before and
6.6, 6.6 and 5.6 after, and the compactor 5.6, 5.4 and 4.6 before and 7.0, 7.1 and 5.8 after. So folds may have become slower: each chunk is
now copied once more. The folding rate itself was not measured again.

A look-up index with an entry for each page of each column would have about 240 KB for a million orders. With one entry for the pages of
all value columns it has about a quarter of that (both computed).

## Disk cache

A cache library would need its own index and recovery. The column files already have checksums for every part, so a sparse local image of
each file needs neither: a read either passes its checksum or is a miss. Eviction is by whole files.

Pages are admitted only for tables up to twice the cache's size. Otherwise each cold read would write 45 KiB that is almost never hit,
which at 1% of transactions is 450 bytes for each, a fifth of all that the cluster writes.

A filter is cut into 256 equal slices by shard, so that a slice's offset is computed and the directory does not grow. A server learns
its shards from the keys that it is asked for, which needs no call from the layout code; just after a start it can fetch a filter more than once.

## Memory of ordered scans

Cursors read by key pages of 4,096 rows, however wide, and each kept one read ahead outside the shared budget. They now read by rows.
Peak resident memory of a compute node with a budget of 512 MiB, single runs:

| | Before | By rows, and no free read-ahead | Also one file at a time and small blocks without budget |
|---|---|---|---|
| Eight `LIMIT 1` scans of 100 kB rows | 3.7 GiB | 86 MiB | 89 MiB |
| 100 cursors, each moved by 40,000 narrow rows | 5.1 GiB | 1.05 GiB | 417 MiB |

Each further open cursor still takes about 3 MiB.
