# The formats of row blocks and of key ranges

Status: row blocks are built; key ranges are decided, not built. Both need cluster version 6, and files of earlier formats keep their read path.

## The problem

At 48 billion orders a cold order took 3.7 GETs and 3 ms of a page server's CPU: it fetched a directory and a look-up index, and decoded 700 rows of
17 Parquet pages through Arrow. The aim is 1.05 GETs and 150 µs from the first minute of an empty page server, at no more than 145 bytes an order.
Separately, DuckDB opens every delete file of a table for any query, and after 28 days of refunds there are a billion deletes.

## Row blocks

### Measurements

A prototype encoded 65,536 orders of the computed history's distributions, with ids near 30 billion. The time covers the checksum, the search for
the key and the decoding of that row, which was compared with the input. It is the median over all blocks, in a release build on a loaded machine.

| Table, rows in a block | Block, bytes | Bytes an order | With a row's own LSN | Time, µs |
|---|---|---|---|---|
| `orders`, 64 | 3,423 | 53.5 | 55.7 | 8 |
| **`orders`, 128** | 6,327 | 49.4 | 51.9 | 13 |
| `orders`, 256 | 12,094 | 47.2 | 49.8 | 20 |
| `orders`, 1,024 | 47,128 | 46.0 | 48.5 | 65 |
| `orders`, 128, strings not compressed | 10,042 | 78.5 | | 4 |
| `orders`, 128, a Zstandard dictionary of 4 KiB for each column | 6,164 | 48.2 | | 15 |
| `order_lines`, 128 | 706 | 16.5 | 22.7 | 1 |
| **`order_lines`, 1,024** | 5,312 | 15.6 | 23.1 | 6 |
| **The index on `customer_id`, 1,024** | 4,803 | 4.7 | 9.2 | 10 |
| **`customers`, 128** (500 million) | 4,838 | 0.4 | 0.4 | 13 |
| **`refunds`, 512** (6% of the orders; 256 and 1,024 measured) | | 0.5 | 0.7 | 2 to 7 |

An earlier prototype with one Zstandard frame for each column's Parquet page took 21 µs and 54 bytes for 128 orders, and a row-major block 70 bytes.
A dictionary saves 2.5%, and would have to be local for every file, so there is none.

The chosen rows add up to 70.6 bytes an order, and the index below to 0.05. Without page copies the computed history of 48 billion orders takes 71.3, so the
total is **142 bytes an order**, against 116 today. That is for loaded rows, which store no LSN. The prototype's LSNs of single transactions add 15 bytes to the blocks, and
more to the Parquet columns, today too. Half of that is in `order_lines`, where an order's lines repeat one LSN. The mode of runs is for them; it was not measured.

### What was built

`docs/internals/row-blocks.md` has the format. It differs from the plan in these points, each for a reason that the prototype did not show.

| Plan | Built | Reason |
|---|---|---|
| Keys by byte position only if all have one length | Padded to the longest, with their lengths | Ids below 2^32 are a byte shorter, so nearly every block of the index on `customer_id` mixes lengths |
| Flags for values that are not 0, and for values that change | One mode of runs | The carry of an id takes about 10 bytes instead of a bit for each row, and the decoder has one mode less |
| Halve the rows of all blocks if one is too large | That block is omitted, and its rows are read from the pages | One large row no longer affects its row group. The computed history can then size its slots by a sample |
| Index pages of fixed size, with their own layout | Frames like blocks, 4 bytes for each block | One checksum function, and no padding for a row group of 769 blocks |
| A bitmap section in large delete files | The page server builds varint gaps from any delete file, in memory | No format changes, and it also covers the small files of folds, which every read must consult. A billion deletes take 1.1 GB instead of 1.9. The whole preload of the aged state then takes about 33 core-seconds at each start |
| Probe the filters of rewrites first | The original's block first, if at most 4% of its file is deleted | Seven filters have 3.5% false positives (computed), and only 2% of the orders are rewritten |
| No page cache | Blocks are cached, still compressed | Consecutive look-ups would take a GET each. The cache also shares concurrent requests |
| Page copies are deleted | Their writer stays for cluster versions below 6 | Page servers of b3081022 need them during an upgrade, and the tests of their reader need files |

The manifest needed no new field: `Option<u64>` and an enum with a third variant have the same encoding.

### Results

`bench-cold-tier cold-rows` on 48 billion computed orders, with 30 ms of latency. All roles shared four cores of a machine with a load of 60 to 270, in optimized development
builds. These are single runs, not alternated, so the counts are reliable and the times are not. The earlier build, c9d6619f, could take only a fifth of the rate.

| | Before | After | After, aged |
|---|---|---|---|
| Bytes an order | 115.7 | 141.7 | 145.2 |
| Cold order: GETs | 3.2-3.8 | 1.000 | 1.025 |
| KiB | 127-146 | 6.3 | 10 |
| Page server's µs | 2,160-2,920 | 260-400; 193 in batches of 20 | 325 |
| Old refund, customers not resident: GETs; µs | 5.1-5.6; 3,200-3,900 | 2.01; 730-1,220 | 2.03; 1,140 |
| A customer's orders with lines: GETs; ms | 105-118; 330-360 | 33; 120-135 | 66; 245, without the compute node's preload |
| Compactor's user CPU for a million real orders, s | 4.0 | 4.0 | |

| Change | Gain by itself |
|---|---|
| Blocks without a preload | 3 GETs for a file's first row, and 2 for later ones |
| The page server's preload | 1 GET |
| A read loads its own queued file | The first minute's GETs by reads fell from 1.08 and 1.12 to 1.04. The preload's own requests add 0.08. The aged state was not measured again: it took 3 GETs for over a minute before, when the proxy had too little CPU |
| The compute node's preload | A customer's orders with lines took 33 GETs instead of 46, and 130 ms instead of 210 |

Two wrong guesses:

- I pinned `ID.indexes` on the disk. That also pinned the filters of rewrites in the same local files, they filled the cache, and a quarter of the block indexes were never stored: 1.24 GETs. The block index now has its own local file.
- I expected the signing key to matter. All of signing is 8% of the CPU, and its hashes under 1%.

**The aim of 150 µs is not shown.** The profile is flat: the kernel takes 34%, mostly for waking threads; building and sending the GET 20%, and its connection 11%; the request's own connection 14%;
decoding the row 6%; opening and reading the index 5%. Allocation is 18% across those. Connections were already pooled. A GET that bypasses `object_store` and `reqwest` could save about a fifth (inferred), and would have to repeat
their retries, TLS settings and credentials, so it was not built. Measure on an idle machine first.

The limits on concurrent cold reads of one page server were its background threads, now half of the cores instead of a quarter, and remain 512 requests in flight: 17,000 a second at 30 ms (computed).

## Key ranges

### What DuckDB does

Two data files each had a delete file, and a filter excluded the second data file by its bounds. The second delete file was removed, so that opening it failed. DuckDB 2.0.0:

| The manifest entries have | It opens the other delete file |
|---|---|
| Nothing more | Yes |
| Equal lower and upper bounds of `file_path`, which the catalog writes today | Yes |
| Bounds of the data columns | Yes |
| A `void` partition field with different values | Yes |
| A partition field `truncate[100](id)`, with a filter on `id` | **No** |
| The same, with a filter on another column | **No** |

I expected bounds of `file_path` to be enough, and then a `void` field, which would have allowed arbitrary ranges. Only a real transform works. `referenced_data_file`, Trino and Spark were not tried.

### The decision

1. **A table whose key starts with an ascending integer column has ranges of width 2^k**, aligned at multiples of the width. The manifest stores k for each data file, or none for a file that spans ranges.
   A merge whose output is large chooses the greatest k for which a range holds at most `target_file_size`, and cuts its outputs at those bounds. Aligned powers of two nest, so no bounds need storing, and two merges
   cannot disagree. `truncate` takes a 32-bit width, so k is at most 30. A range of `orders` is 2^22 ids.
2. **The catalog publishes one partition spec for each k in use**, `truncate[2^k]` of that column, and keeps the unpartitioned spec for the other files.
3. **A merged delete file has the targets of one partition.** A range's deletes are merged only when the unmerged ones are as many as the merged ones. With 84,000 deletes in a range after 28 days, and a first file of 256, that is 9 rewrites, after
   at most 6 in the size tiers of the files that span ranges (computed).
4. **A fold's delete file still spans ranges**, because a PUT for each range would be 1,200 for each fold. Iceberg applies a position delete only within its partition, so the catalog does not list such a file. For each
   partition it lists one file of those deletes, which its S3 endpoint encodes on request. That file has plain, uncompressed pages, so its size follows from the counts in `DeleteFile::targets`.
5. **Rewrite files and indexes are leveled.** Level 0 holds up to 2 large runs that span all keys. Each of at most 3 further levels is one sorted run, 10 times as large as the one above, whose files are cut at stable bounds:
   the ranges above for an integer key, and otherwise the first keys of the next level's files. A merge takes one file and those that it overlaps below. A key is then in at most 5 large files, against 14 today. The price is up to
   10 rewrites of an entry for each level instead of one. [A simulation](locating-replaced-rows.md#leveled-indexes-simulated) gave 18 to 28 in all, against 5 today.

Tables with other keys stay unpartitioned, and DuckDB still reads all their deletes. The computed history follows by changing `INDEX_RUNS` and `REWRITE_RUNS`, and by taking a block of 2^20 orders where the size allows it.
