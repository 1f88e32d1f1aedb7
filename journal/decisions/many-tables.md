# Tiering with many active tables

## Problem

Each fold wrote two or three objects for every table that it touched, and each small merge took a worker through several round trips to
the object store and a manifest commit. With 200 tables and 500 updates a second in all, the merges fell behind for good.

## Options

| Option | Verdict |
|---|---|
| Fold less often when many tables are active | At 10 s, 2,000 tables still take about 400 PUTs a second (computed). Not built. |
| Fold quiet tables later | The catalog serves all tables at one watermark. Not built. |
| One Parquet file for many tables | Their schemas differ, and grants are by key prefix. Not built. |
| **Concatenate whole files, and unpack them when an engine asks** | Chosen. |

A file is unpacked to the key that it would have had, so position deletes and the collector needed no change. Packs are in table order, and
so are batches of merges, which lets a compactor read a batch's inputs from a few cached packs.

`many-tables`, 30 ms of latency, one run each on a machine with a load average near 200. Six samples of each run:

| | Files | PUTs a second | GETs a second | Seconds of a fold |
|---|---|---|---|---|
| 200 tables, 60 s, before | 1,374, 2,978, 3,700, 3,938, 4,383, 4,750 | 118-159 | 16-207 | 1.6-1.9 |
| 200 tables, 60 s, after | 1,408, 2,616, 1,409, 2,608, 1,010, 1,974 | 1-4 | 2-8 | 0.3-0.5 |
| 2,000 tables, 120 s, after | 14,529, 22,146, 19,300, 18,599, 19,414, 20,695 | 1-5 | 2-36 | 0.8-0.9 |

Packs and batches were measured only together. The number of files, and so the CPU time, still follows the tables: with 2,000 the
transcoder took 29 s and the compactor 15 s, including the load.

## Cold partitions

PostgreSQL's Append reads one partition after another. Prefetching from all siblings at the first miss would multiply the requests of a
query that is pruned to one partition, so the prefetch starts at the second partition with the same key range. With 50 partitions of 1,000 rows
and 30 ms of latency, the first look-up by key took 1.68 s before, and 0.23 and 0.15 s after. By a secondary index it took 0.60 s before, and
0.20 and 0.31 s after.
