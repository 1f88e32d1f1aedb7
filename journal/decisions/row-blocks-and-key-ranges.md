# The formats of row blocks and of key ranges

Status: decided, not built. Both need cluster version 6, and files of earlier formats keep their read path.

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
more to the Parquet columns, today too. Half of that is in `order_lines`, where an order's lines repeat one LSN. Mode 3 below is for them; it was not measured.

### A block

Integers are little-endian. A varint is that of `types::varint`, and a signed one is zigzag-encoded first.

| Bytes | Content |
|---|---|
| 4 | The low 32 bits of `xxh3_64_with_seed` of the next two fields. The seed is the low 64 bits of the file's id, XOR the block's offset, as in a filter's slice |
| 2 | The length of the payload |
| | The payload: the keys, then each column of the directory in order, apart from `_key` |
| | Padding, which readers ignore. The product writes none; the computed history needs it |

The checksum is in the block so that the index needs no 4 more bytes for it. It is not a CRC, because the computed history must fix a block's CRC.

*Packed* values are a signed varint minimum, a byte with the width in bits, and each value minus the minimum, least significant bit first.
Differences wrap in 64 bits. An *integer sequence* is a mode byte and the shortest of:

| Mode | Content |
|---|---|
| 0 | The values, packed |
| 1 | The first value as a signed varint, and the differences, packed |
| 2 | A packed flag for each value that is not 0, and those values, packed |
| 3 | A packed flag for each value that differs from its predecessor, the first included, and those values, packed |

A *string sequence* is a varint with the number of distinct strings, if those are at most a quarter of the values, and otherwise 0. With distinct strings,
an integer sequence of each value's index follows. Then come an integer sequence of the lengths, a varint of twice the stored size, plus 1 if it is compressed,
and the concatenated bytes. From 256 bytes on they are one Zstandard frame at level 1, if that is shorter.

A column starts with a byte: 0 if all values are null, 1 if none is, and 2 before an integer sequence of flags. The values that are not null follow, as
`arrays_to_rows::ValueReader` returns them: an integer sequence for `Int`, two for the halves of a decimal of over 18 digits, and a string sequence for `Bytes`.
`_lsn` and `_exceptional` are ordinary columns, so `encode_row` builds the row as it does now.

The keys start with a varint. If all have one length of at most 32 bytes, it is that length, and an integer sequence follows for each byte position, whose
values count modulo 256. That takes no bits for a constant byte or for consecutive ids. The search narrows the rows one position at a time. Otherwise it is 0, and a
string sequence follows.

A row group has one number of rows for all its blocks, so that a row's position is `block × rows + row`. It is the greatest power of two up to 1,024 for which
the average block takes at most 8 KiB. If a block would exceed 65,535 bytes, the writer halves the number, and below 1 it writes no blocks for that row group.

### The block index

A file has one section, before its directory, so that one GET fetches it. It consists of index pages of 1,056 bytes, and no page spans two row groups.

| Bytes | Content |
|---|---|
| 4 | A checksum of the rest, computed like a block's |
| 8 | The offset of the page's first block. Blocks are adjacent |
| 8 | `base`, the *key number* of its first block's first key |
| 2 | The length of the prefix that all keys of its blocks share |
| 1 | `shift`, the least for which the next field fits for the last key of its last block |
| 9 | Zero |
| 256 × 4 | For each block: `(key number of its first key - base) >> shift` in 2 bytes, and its length in 2. Unused entries are zero |

A key's number is the 8 bytes after the shared prefix, big-endian and padded with zeros, so it never descends. A look-up computes `q` for its key in the same way.
It fetches from the last block whose entry is below `q`, or the first block, through the last whose entry is at most `q`, with one GET. That is right for any keys. It is more than
one block when an entry equals `q`, which for evenly spread keys happens in under 1% of the look-ups (computed). If over 8 adjacent entries are equal, the writer ends the page
early; the directory therefore has each page's first block too.

`RowGroup` gains, as directory version 3, `blocks: Option<{ block_row_count, first_index_page, pages: Vec<(first_key, first_block)> }>`, and `Directory` the
section's `Extent`. Such a row group has no page copies and no look-up index. A page server fetches the section and the directory, which are adjacent, when it starts and before it uses a
new manifest. It keeps the section in `ID.indexes` and the directory in memory, and reads one page with `pread`. For 48 billion orders that is 375 million blocks of
orders, 141 million of lines and 57 million others: 2.4 GB on disk, and 2.2 million first keys, about 50 MB if packed (computed).

A look-up probes the local filters of the rewrite files first, as now, so a rewritten row also takes one GET. It then needs the deletes without a request. A delete file of over 64 KiB
gains a section with, for each target and each 65,536 positions, the sorted low 16 bits, or a bitmap of 8 KiB from 4,096 deletes on. That is 1.9 GB for a billion deletes (computed).
It has no LSNs, so a read below the file's `max_lsn` uses the Parquet pages.

In the computed history, a block becomes a slot in `layout/segments.rs`, with the template's bytes for the columns that repeat. The index then differs only in `base`, the key numbers and the checksums.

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
