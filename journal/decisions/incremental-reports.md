# Incremental reports

## Problem

At 48 billion orders one report takes up to 17 minutes on 32 cores, so 50 analysts would wait for hours. The cache by file chunk did not help: 3,000 scattered
refunds made 89% of its chunks miss, and joins and `now()` never hit. [The design](../../docs/internals/incremental-reports.md) replaces it.

## Options

| Question | Option | Outcome |
|---|---|---|
| The unit | A file, corrected by its deletes | Not built. Compaction discards it, a join does not fit, and a deleted row costs 2 GETs |
| | **A key range at an LSN, corrected by signed deltas** | Chosen. No stored format changes |
| The position of entries | The watermark, with the rest applied by each statement | Not built. At 40,000 transactions a second each statement would join 4 s of changes |
| | **Any statement's position** | Chosen. Each change is processed about once for each plan. A statement that arrives out of order splits one step |
| Outlasting a first run | A journal of 15 minutes | Not built. At 200,000 transactions a second that is about 50 GB |
| | **Computing the deltas during the run** | Chosen. They have one row for each changed group and range. The journal holds 4 s |
| Running a delta | A DataFusion plan | Not built. The keys of each read depend on the previous join, and planning would exceed the work |
| | **Five operators on signed rows, with DataFusion's expressions and accumulators** | Chosen |
| The other side of a join | At the target position | Not built. Each new order would need a read of its lines |
| | **At the start of the interval** | Chosen. New keys lie above the files' bounds there |
| `now()` | Omitting a predicate that a range's bounds imply | Not built. The range at the bound has 12 million rows at full size, and a plan with one range gains nothing |
| | **A delta of the rows between the two bounds** | Chosen |
| `min` and `max` | Counting ties | Not built. It needs a second aggregation in each range |
| | **Display scales and the forms of a key become keys. Any other extreme invalidates its range when it loses a value** | Chosen. A change of another column cancels. The scale as a key also lets a sum of plain `numeric` be subtracted |
| A purge | Dropping all entries | Not built. Entries hold no deleted row, apart from group keys for up to 10 minutes. A purge can still cause a gap |
| Finding the entries | **A rendezvous hash of the SQL without its digits** | Chosen. A header of the reply sends other statements back to balancing by load |

## Figures

Optimized development builds, with `waterline-query` at `opt-level = 2`, a computed history, 30 ms of store latency and an 8 GiB query server. All nodes and clients shared
4 cores of a machine with a load average of 80 to 210. One run each, unless several are given. CPU times are the query server's.

| 20 million orders, core-s | Report 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| First run | 1.9; 1.8 | 0.07; 0.10 | 5.1; 5.6 | 3.2; 2.6 | 0.49; 0.50 |
| Repeated without changes | 0.01 | 0.01 | 0.01 | 0.01 | 0.01 |

| The five reports after 5,000 scattered refunds, core-s | The statements | With the background advance |
|---|---|---|
| Report 4 merges all 2 million groups | 0.84; 0.64 | 1.10; 0.82 |
| It merges only those whose hash has a correction | 0.29; 0.29; 0.18 | 0.61; 0.55; 0.37 |

Page servers added 0.06 to 0.08 core-s during the statements. Their share of the journal was not separated from the refunds' own 5 to 15 core-s.

On 400 million aged orders, first runs of reports 1, 2, 3 and 5 took 28, 1.5, 121 and 18 core-s, and report 1 with `now()` 14. Repetitions took 0.01 each.
At the end, after 3.6 million changed keys, reports 1, 2, 3 and 5 equalled new first runs.

| 50 analysts without think time on reports 1, 2, 3 and 5, through PostgreSQL | Reports a second | Median, s | p99, s | Page servers, ms for each report |
|---|---|---|---|---|
| Beside 12,000 new orders a second, in transactions of 200 | 225; 287 | 0.21; 0.17 | 0.43; 0.28 | 4.2; 2.6 |
| The same, with the page server's list of writes | 362 | 0.13 | 0.23 | 1.1 |
| Also `now()`, beside the returns mix at 1,000 transactions a second | 174 | 0.29 | 0.45 | 3.6 |

The last column includes the load's own cost. Without analysts, keeping five plans current beside those 12,000 orders (42,000 keys) a second took 0.09 cores.

| CPU over DuckDB's on Parquet, geometric mean | First run | Second, which builds the entries | Third |
|---|---|---|---|
| TPC-H, scale factor 1; 22 of 22 correct each time | 0.79 | 0.87 | 0.17 |
| TPC-DS, scale factor 0.2; 99 of 99 | 1.69 | 1.62 | 0.98 |

After restarts, TPC-DS's first runs had 1.37 and 1.37, and with `aggregate_cache = false` 1.40 and 1.39.

The differential test found no difference in 3,640 reports of a longer run with another seed. Its 100,000 were not run; they take about three hours on 4 cores.

## What failed

- Report 5 at first had a single range, since refunds are not sorted by order. At 400 million orders its join spilled beyond the 1.5 GiB of disk that it had.
  Restricting the refunds by value too made it 18 core-s without spilling, against 30 on the general path.
- A short interval of changes was assumed to be cheap for a page server. It walked every key of the table in its memory table, which was half of its CPU time.
- Concurrent runs of a report with `now()` each stored their own successor, and all stayed for a day.
- A query server reported that it was ready before it had a manifest, so a first report after a restart saw empty tables and got no entries.

## Limits

- The run that builds entries took 2.2 and 2.4 times the CPU in TPC-H's queries 12 and 10, and 5 times in query 17, whose subquery loses its join filter.
  On tables of 16.8 million rows that run is the first, unless a join reads the aggregation.
- A gap costs a whole first run. Deltas from the column files would close those that an eviction or a bulk load causes.
- Nothing ran at 200,000 transactions a second, with 4,096 ranges, or with 14,000 files.
