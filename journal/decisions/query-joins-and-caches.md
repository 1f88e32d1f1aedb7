# Joins, caches and admission in the query server

[Incremental reports](incremental-reports.md) have since replaced the cache of aggregates by chunk.

## Problem

Report 3's partitioned hash join was 70% of the five reports' time, and beyond memory it restarted on two threads. Every scan fetched its pages again. With 50 analysts,
every statement waited seconds for one of eight slots. Joins ran in their written order.

## Options

| Question | Option | Outcome |
|---|---|---|
| A range's rows | By key range | Not built. A descriptor lacks the order of its key columns, so a wrong guess would give a wrong answer |
| | **By value, with zone maps derived on first use** | Chosen. Any guess is correct, and date filters skip pages too. A cold scan reads the column once more |
| Repeated reports | Subtracting replaced rows | Not built. It cannot do `min` and `max`, and needs folds or page servers to supply those rows |
| | **Recomputing changed chunks** | Chosen. An entry names its rows exactly, so nothing is invalidated. But 10,000 uniform refunds touch all 1,500 chunks of 100 million orders, so the target of 5% of a scan's CPU is missed |
| Joins beyond memory | **16 buckets around DataFusion's own join** | Chosen. A bucket that is still too large is sorted, since recursion cannot split one key |
| Wide decimals | Checked 128 bits, restarting on overflow | Not built: a statement cannot restart after its first row |
| | **A 256-bit product inside `sum`; value and display scale aggregated apart** | Chosen. Both are exact. Division still uses arbitrary precision |

## Figures

The machine's load average was above 100, so CPU times mean more than durations. Unless noted: 3 million refunded orders on 12 cores, the old code in a release build, and the new
in a development build, whose planning takes about 25 ms. `cargo xtask bench-reports` loads the same data. CPU ms in three alternating rounds, each the minimum of five runs:

| Report | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Old | 430, 323, 322 | 80, 65, 64 | 2,193, 1,901, 1,691 | 413, 350, 321 | 281, 246, 242 |
| New, without the aggregate cache | 308, 287, 237 | 47, 47, 39 | 1,093, 954, 849 | 363, 337, 344 | 157, 150, 117 |
| With it, one round | 45 | 32 | 1,090 | 371 | 161 |

| One run each | Old | New |
|---|---|---|
| 50 analysts: medians of reports 1, 2 and 3, ms | 2,446, 2,198, 3,243 | 76, 94, 3,428 |
| The same: reports 4 and 5, ms | 2,503, 2,335 | 3,344, 2,886 |
| Report 3 with 256 MiB, s (CPU) | 19.2 (62.7) | 1.8 (3.6) |
| A join of the same tables on an expression with 256 MiB, s (CPU) | 7.5 (17.6) | 10.3 (20.4) |
| Both with `MIMALLOC_PURGE_DELAY=1000` | 6.2 (14.9); 1.7 (4.0) | 0.54 (1.07); 1.6 (3.2) |

A budget of 256 MiB allows two partitions, and makes the allocator return memory at once. 50 analysts got no error with it. Buckets gained no time over the restart
there; with more partitions they were not compared.

TPC-H at scale factor 1, as CPU over DuckDB 1.5.5's on Parquet, in development builds and one run each:

| Build | Geometric mean | Query 1 | Query 17 | Query 21 |
|---|---|---|---|---|
| Old | 1.57 | 7.7 | 2.3 | 1.2 |
| Join order, ranges, join filters and cached pages | 1.18 | 7.8 | 0.6 | 0.7 |
| Also decimal sums and cheaper kernels | 1.01 | 1.4 | 0.6 | 0.6 |

The changes within a row were not measured apart. On 12 cores the last build took 0.98 of the CPU, but 1.68 of the time, and 3.4 in query 11.
TPC-DS at scale factor 1 gave 99 correct answers and 1.24; query 4, which sums a quotient, took 8.4.

## What failed

- The first range join saved only 18%. In a development build, 40% of report 3 was the unoptimized count of string bytes, which also inflates the old TPC-H figure.
- A join filter at first skipped batches that mostly passed. Below a grouping, that leaves partial groups on which a division could fail, so there it is mandatory.
- Cached reports still waited 7 s among 50 analysts, because their estimates are long. Admission now remembers statements that the cache answered.
