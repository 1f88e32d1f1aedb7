# Waterline's own index inside Parquet files

## Problem

A cold refund must fetch one row from a file of hundreds of megabytes in one round of requests, and a damaged object must
give an error. Parquet's own metadata falls short on both. The `parquet` crate writes no page checksums, and nothing in the
format checks the footer. The footer and page index must also be fetched and parsed for a whole file: 640 KiB per 10 million
orders, or 6 MB for a 5 GB file, to read one row.

## Options

| Option | Verdict |
|---|---|
| The footer and Parquet's page index, with zstd's frame checksum | Page headers and the footer stay unchecked, and the crate has no switch for frame checksums. Not built. |
| A separate index object for each file | Twice the PUTs for small fold files, and two objects to publish and collect. Not built. |
| Sections between the row groups, which Parquet readers skip | Chosen. |

The sections cost 0.14 bytes an order and 0.06 an order line, including Parquet's own footer. A look-up loads the index of
one row group, about 60 KB. Decoding stays in the `parquet` crate: a run of pages is presented to it as a column chunk of
a one-column file.

The checksums form a chain that starts in the manifest, so a valid file under the wrong name is caught too. A test flips a
bit in every byte of each kind of file, and requires an error or the right answer from every kind of read.

## Keys as a column

Storage does not interpret keys, so files repeat the primary key as `_key`. Measured on 2 million orders, it costs
0.11 bytes an order in `orders` and 3.9 in `order_lines`, where the lengths of shared prefixes alternate. Rebuilding keys
from the columns would save 6% of all bytes, but needs PostgreSQL's key encoding for every type in the storage layer. Not done.

Delete files have a `_key` too, made of the data file's id and the position. That replaced a planned cache of decoded
delete sets per data file, which would have been 128 MB for one 10 GB file. Deletes are instead read page by page, by the
code and the cache that serve keys.

## Filters

The first plan was a Bloom filter for every row group. At 12 bits a key that is 7.5 bytes for an order's five keys, a tenth
of the storage budget. Then the measurement above showed that dense keys compress to less than their filter: 0.11 bytes
against 1.5. So a large row group gets a filter only if its keys take over three times the filter's size, as UUIDs do.
For insert checks, page servers keep the compressed key pages of each table's greatest keys, which is exact. With filters
alone, one in 200 inserts of a cached sequence value would fail during an object-store outage.

## Look-up order

Rewrite files span the whole key range, so an old key lies within the bounds of several files. Searching all of them at
once wastes a row's worth of GETs whenever the key was rewritten. Searching the small ones first costs extra rounds when
their indexes are not cached, which is the usual case in a long history. The search polls the small files once: if the
cache answers, the largest file is searched only for the remaining keys; otherwise both searches run together.

Locating keys for a fold took 2.6, 2.0 and 1.5 µs a key (orders, lines, index) with a map from pages to probes and
byte-wise comparisons. Sorting the probes once, and comparing keys of up to 12 bytes as integers, gave 0.9, 1.0 and 0.5 µs.
These are single runs on a loaded machine.

## Compression

Bytes per order, for 2 million orders with their lines and index:

| Rows per page | zstd level | Bytes | CPU to read one order from uncached pages |
|---|---|---|---|
| 4,096 | 1 | 65.2 | 0.7 to 1.1 ms at any level |
| 4,096 | 3 | 63.9 | |
| 4,096 | 6 | 63.3 | |
| 16,384 | 3 | 60.4 | 3.7 ms |

Higher levels gain at most 3%, and they make the random payment references larger (9.5 to 10.5 bytes). Level 1 stays.
