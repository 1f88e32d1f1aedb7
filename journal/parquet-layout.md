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

The table is in `docs/sizing.md`. Groups of 8,192 rows made DuckDB 13 times slower, not 2. Groups of 131,072 rows saved a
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
