# What the bug fixes since a0916a8 cost in speed

7fe6fc6, with the fixes, against a0916a8. Later fixes are not measured. The function form's median rate is 17% lower and that of reads by key 8% lower,
both below the old build's range. The interactive form and the flash sale keep their median rates. The machine was noisy, and three runs cannot
separate these differences from its noise. No fix was measured by itself.

## Method

Release builds with default settings, alone on a 32-core AMD EPYC virtual machine with 128 GiB. The builds alternated, a0916a8 first, for three
runs each, with no warm-up round. A run is these commands and the script below, each on a new cluster. Every command's checks passed.

```sh
cargo xtask bench --clients 512 --duration 15
cargo xtask bench --clients 512 --duration 10 --orders 200000 --form interactive
cargo xtask bench --clients 512 --duration 10 --orders 200000 --mix flash-sale
cargo xtask bench-suites --only read-key --runs 1 --duration 5
cargo xtask bench-shapes --rows 200000 --runs 3 --only '^(copy|update-all|update-join|upsert|delete-half|lock-tenth)$'
```

The script times the five reports on the query server, on a million tiered orders. It does not check their answers; `cargo xtask bench` does.

```sh
WATERLINE_BINARY=$PWD/target/release/waterline PYTHONPATH=tests .tools/python/bin/python - <<'END'
import pathlib, statistics, tempfile
from bench.cold_tier.reports import run_query_server
from harness import Cluster, workload

with tempfile.TemporaryDirectory() as directory:
    with Cluster.create(pathlib.Path(directory) / "cluster", computes=1, object_store_latency_ms=30) as cluster:
        workload.load_history(cluster, 1_000_000)
        cluster.tier()
        for report in workload.REPORTS:
            durations_ms = [run_query_server(cluster, report)[0] * 1000 for _ in range(6)]
            print(round(statistics.median(durations_ms[1:])))
END
```

The host had other tenants. The time that the machine's CPUs waited for it is known only for a whole run:

| Seconds | a0916a8, runs 1 / 2 / 3 | 7fe6fc6, runs 1 / 2 / 3 |
|---|---|---|
| Elapsed | 226 / 230 / 241 | 223 / 232 / 261 |
| CPU time | 1,525 / 1,597 / 1,509 | 1,597 / 1,525 / 1,342 |
| CPUs waiting for the host | 56 / 9 / 121 | 6 / 55 / 311 |

In the third run of 7fe6fc6, stock PostgreSQL was slow too: its `copy` took 1,073 ms, against 670 to 784 in the other five. That run counts like the others.

*Ratio* is the new median over the old one. *Outside* marks a new median outside the range of the old build's runs.

## Transactions

CPU time and bytes are per transaction, for all replicas. CPU time in all includes the load generator.

| Figure | a0916a8, runs 1 / 2 / 3 | 7fe6fc6, runs 1 / 2 / 3 | Ratio | Outside |
|---|---|---|---|---|
| Function form: per second | 64,823 / 65,192 / 58,125 | 64,945 / 53,594 / 53,072 | 0.83 | **worse** |
| p99, ms | 17.20 / 15.42 / 21.20 | 14.97 / 18.63 / 22.96 | 1.08 |  |
| CPU µs, compute nodes | 204.4 / 208.1 / 215.9 | 212.1 / 221.6 / 216.1 | 1.04 | **worse** |
| CPU µs, in all | 315.5 / 311.3 / 328.2 | 314.1 / 336.3 / 325.1 | 1.03 |  |
| Bytes written | 1,607 / 1,372 / 1,399 | 1,279 / 1,264 / 1,143 | 0.90 | better |
| Interactive form: per second | 14,193 / 19,352 / 15,387 | 20,524 / 17,308 / 9,485 | 1.12 |  |
| p99, ms | 68.59 / 49.39 / 70.67 | 47.00 / 56.78 / 96.21 | 0.83 |  |
| CPU µs, compute nodes | 976.3 / 851.2 / 949.1 | 822.2 / 921.9 / 1,216.9 | 0.97 |  |
| CPU µs, in all | 1,331.9 / 1,156.4 / 1,292.7 | 1,108.9 / 1,251.5 / 1,658.6 | 0.97 |  |
| Bytes written | 1,917 / 2,028 / 1,983 | 2,035 / 2,179 / 2,062 | 1.04 | **worse** |
| Flash sale: per second | 58,319 / 61,253 / 54,498 | 60,140 / 59,572 / 32,916 | 1.02 |  |
| p99, ms | 18.26 / 16.21 / 18.82 | 16.05 / 16.70 / 29.44 | 0.91 |  |
| CPU µs, compute nodes | 217.8 / 221.8 / 226.7 | 232.2 / 224.8 / 264.5 | 1.05 | **worse** |
| CPU µs, in all | 333.7 / 336.5 / 343.8 | 350.2 / 340.7 / 417.8 | 1.04 | **worse** |
| Bytes written | 2,173 / 2,145 / 1,993 | 2,252 / 2,302 / 2,199 | 1.05 | **worse** |
| Reads by key: per second | 78,948 / 65,365 / 64,982 | 59,949 / 67,200 / 43,330 | 0.92 | **worse** |

## Reports

Each figure is the median of five executions after a first one.

| Figure | a0916a8, runs 1 / 2 / 3 | 7fe6fc6, runs 1 / 2 / 3 | Ratio | Outside |
|---|---|---|---|---|
| Report 1, ms | 191 / 90 / 102 | 70 / 86 / 75 | 0.74 | better |
| Report 2, ms | 51 / 53 / 57 | 45 / 46 / 50 | 0.87 | better |
| Report 3, ms | 210 / 199 / 306 | 248 / 284 / 318 | 1.35 |  |
| Report 4, ms | 67 / 71 / 81 | 72 / 65 / 143 | 1.01 |  |
| Report 5, ms | 106 / 174 / 66 | 63 / 61 / 61 | 0.58 | better |

## Bulk writes

Each figure is the median of three executions on 200,000 rows. Speed is stock PostgreSQL's time over Waterline's, in the same run.

| Figure | a0916a8, runs 1 / 2 / 3 | 7fe6fc6, runs 1 / 2 / 3 | Ratio | Outside |
|---|---|---|---|---|
| `copy`: ms | 454 / 522 / 505 | 526 / 506 / 635 | 1.04 | **worse** |
| Speed against PostgreSQL | 1.55 / 1.35 / 1.55 | 1.30 / 1.42 / 1.69 | 0.92 |  |
| `update-all`: ms | 537 / 626 / 617 | 591 / 643 / 707 | 1.04 | **worse** |
| Speed against PostgreSQL | 2.68 / 2.53 / 2.71 | 2.58 / 2.59 / 2.96 | 0.97 |  |
| `update-join`: ms | 213 / 231 / 263 | 269 / 226 / 348 | 1.16 | **worse** |
| Speed against PostgreSQL | 1.14 / 1.29 / 1.21 | 1.14 / 1.44 / 1.32 | 1.09 | better |
| `upsert`: ms | 263 / 317 / 286 | 318 / 270 / 350 | 1.11 | **worse** |
| Speed against PostgreSQL | 0.86 / 0.74 / 0.81 | 0.75 / 0.66 / 0.73 | 0.90 | **worse** |
| `delete-half`: ms | 279 / 364 / 356 | 364 / 324 / 403 | 1.02 |  |
| Speed against PostgreSQL | 0.27 / 0.25 / 0.26 | 0.27 / 0.35 / 0.25 | 1.04 |  |
| `lock-tenth`: ms | 131 / 182 / 179 | 172 / 162 / 209 | 0.96 |  |
| Speed against PostgreSQL | 0.26 / 0.20 / 0.31 | 0.22 / 0.34 / 0.28 | 1.08 |  |

## Interpretation

The two runs that waited least for the host are the second of a0916a8 and the first of 7fe6fc6. This pair was chosen after the fact. In it the
function form differs by 0.4%, the flash sale by 2%, and reads by key by 8%, each to the new build's disadvantage, and the interactive form by 6% to its advantage.

| Difference | Guess at the cause |
|---|---|
| The function form's rate, 17% lower | Perhaps the host: the CPU time per transaction rose by only 3%, and the first run has the old rate. But the new build's second run was slower than both old runs that waited as long or longer for the host, so a real loss is possible. |
| 4 to 5% more CPU time on compute nodes for function calls, and slower reads by key | Checks that now run for each statement or commit, such as those of [a table lock's release](bug-table_lock_released_before_commit.md) and [PL/pgSQL notices](bug-notice_after_duplicate.md). |
| `upsert`, 10% slower against PostgreSQL | The narrower conditions for [locking ahead](bug-rows_locked_ahead.md), or noise. |
| `copy`, `update-all` and `update-join`, 4 to 16% longer | The host: their speed against PostgreSQL is within or above the old range. |
| Report 3, 35% longer, but within the old range | Slower in each pair of runs. The query server [no longer derives orders](bug-order_after_join_of_ordered_inputs.md) and [no longer drops grouping keys](bug-groups_after_join_with_aggregate.md). |
| Reports 1, 2 and 5 faster; bytes written 10% lower to 5% higher | No guess. |

## Not measured

The peer with standbys, separate machines, overload, cold reads, DuckDB and the other shapes were not repeated. Nor do these commands aim at the
statements that lost a fast path. Their entries count the requests:

- Bulk changes with [a BEFORE trigger or an assigned unique column](bug-rows_locked_ahead.md), [a correlated WITH query](bug-recheck_reads_cte_of_other_row.md) or
  [run-time partition pruning](bug-recheck_prunes_wrong_partition.md) make one lock request for each row.
- [An upsert that updates through a secondary index](bug-upsert_false_deadlock.md) takes about five round trips instead of two.
- [Each later statement of a streamed pipeline](bug-pipeline_stale_read.md) requests a position.
