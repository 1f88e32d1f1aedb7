# What the bug fixes since a0916a8 cost in speed

847586c, with the fixes, against a0916a8. A function call takes 8% more CPU time on the compute nodes and 5 to 6% more in all; every new run took more
than every old one. The median rates of the function form and the flash sale are 2% lower, and that of reads by key 3% lower. Each is just below the
old build's range, but the two builds' ranges overlap. The interactive form's median rate is within the old range. A bulk `upsert` takes 16% longer.

## Method

Release builds with default settings, alone on a 32-core AMD EPYC virtual machine with 128 GiB. The builds alternated, a0916a8 first, for three
runs each, with no warm-up round. A run is these commands and the script below, each on a new cluster. Every command exited with status 0.

```sh
cargo xtask bench --clients 512 --duration 15
cargo xtask bench --clients 512 --duration 10 --orders 200000 --form interactive
cargo xtask bench --clients 512 --duration 10 --orders 200000 --mix flash-sale
cargo xtask bench-suites --only read-key --runs 1 --duration 5
cargo xtask bench-shapes --rows 200000 --runs 1 --only '^(copy|update-all|update-join|upsert|delete-half|lock-tenth)$'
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

| Seconds | a0916a8, runs 1 / 2 / 3 | 847586c, runs 1 / 2 / 3 |
|---|---|---|
| Elapsed | 185 / 189 / 188 | 187 / 189 / 183 |
| CPU time | 1,495 / 1,457 / 1,496 | 1,540 / 1,513 / 1,509 |
| CPUs waiting for the host | 20 / 46 / 21 | 9 / 15 / 11 |

Every run of a0916a8 waited longer than every run of 847586c, which may favour the new build.

*Ratio* is the new median over the old one. *Outside* marks a new median of Waterline's outside the range of the old build's runs.

## Transactions

CPU time and bytes are per transaction, for all replicas. CPU time in all includes the load generator.

| Figure | a0916a8, runs 1 / 2 / 3 | Median | 847586c, runs 1 / 2 / 3 | Median | Ratio | Outside |
|---|---|---|---|---|---|---|
| Function form: per second | 67,437 / 62,476 / 62,328 | 62,476 | 64,372 / 61,387 / 60,713 | 61,387 | 0.98 | **worse** |
| p99, ms | 15.89 / 15.89 / 15.89 | 15.89 | 15.27 / 16.37 / 16.53 | 16.37 | 1.03 | **worse** |
| CPU µs, compute nodes | 203.0 / 205.3 / 208.2 | 205.3 | 219.3 / 220.9 / 224.8 | 220.9 | 1.08 | **worse** |
| CPU µs, in all | 309.7 / 312.4 / 315.9 | 312.4 | 323.9 / 328.5 / 333.9 | 328.5 | 1.05 | **worse** |
| Bytes written | 1,531 / 1,331 / 1,376 | 1,376 | 1,326 / 1,349 / 1,376 | 1,349 | 0.98 |  |
| Interactive form: per second | 17,087 / 16,615 / 18,676 | 17,087 | 18,506 / 17,095 / 17,888 | 17,888 | 1.05 |  |
| p99, ms | 56.78 / 57.35 / 51.40 | 56.78 | 50.39 / 54.02 / 52.43 | 52.43 | 0.92 |  |
| CPU µs, compute nodes | 898.0 / 895.7 / 861.5 | 895.7 | 899.3 / 940.2 / 921.9 | 921.9 | 1.03 | **worse** |
| CPU µs, in all | 1,224.3 / 1,225.1 / 1,176.7 | 1,224.3 | 1,213.3 / 1,271.5 / 1,241.8 | 1,241.8 | 1.01 | **worse** |
| Bytes written | 1,951 / 2,055 / 2,058 | 2,055 | 2,086 / 2,122 / 2,140 | 2,122 | 1.03 | **worse** |
| Flash sale: per second | 56,899 / 55,696 / 57,301 | 56,899 | 55,501 / 55,385 / 57,279 | 55,501 | 0.98 | **worse** |
| p99, ms | 17.55 / 17.90 / 16.86 | 17.55 | 17.55 / 18.26 / 17.55 | 17.55 | 1.00 |  |
| CPU µs, compute nodes | 225.1 / 226.2 / 228.6 | 226.2 | 245.8 / 243.6 / 241.5 | 243.6 | 1.08 | **worse** |
| CPU µs, in all | 351.0 / 350.4 / 350.9 | 350.9 | 375.4 / 371.8 / 362.0 | 371.8 | 1.06 | **worse** |
| Bytes written | 2,390 / 2,414 / 2,322 | 2,390 | 2,428 / 2,417 / 2,372 | 2,417 | 1.01 | **worse** |
| Reads by key: per second | 69,178 / 66,771 / 64,851 | 66,771 | 64,488 / 62,669 / 68,360 | 64,488 | 0.97 | **worse** |

## Reports

Each run's figure is the median of five executions after a first one.

| Figure | a0916a8, runs 1 / 2 / 3 | Median | 847586c, runs 1 / 2 / 3 | Median | Ratio | Outside |
|---|---|---|---|---|---|---|
| Report 1, ms | 113 / 169 / 84 | 113 | 90 / 74 / 77 | 77 | 0.68 | better |
| Report 2, ms | 52 / 53 / 53 | 53 | 49 / 49 / 59 | 49 | 0.92 | better |
| Report 3, ms | 320 / 307 / 275 | 307 | 287 / 377 / 193 | 287 | 0.93 |  |
| Report 4, ms | 115 / 70 / 74 | 74 | 76 / 81 / 86 | 81 | 1.09 |  |
| Report 5, ms | 59 / 64 / 62 | 62 | 61 / 58 / 65 | 61 | 0.98 |  |

## Bulk writes

Each run's figure is one execution on 200,000 rows. Speed is stock PostgreSQL's time over Waterline's, in the same run.

| Figure | a0916a8, runs 1 / 2 / 3 | Median | 847586c, runs 1 / 2 / 3 | Median | Ratio | Outside |
|---|---|---|---|---|---|---|
| `copy`: ms | 506 / 582 / 544 | 544 | 508 / 556 / 474 | 508 | 0.93 |  |
| PostgreSQL, ms | 712 / 703 / 822 | 712 | 676 / 745 / 675 | 676 | 0.95 |  |
| Speed | 1.41 / 1.21 / 1.51 | 1.41 | 1.33 / 1.34 / 1.42 | 1.34 | 0.95 |  |
| `update-all`: ms | 506 / 645 / 627 | 627 | 596 / 612 / 554 | 596 | 0.95 |  |
| PostgreSQL, ms | 1,511 / 1,480 / 1,610 | 1,511 | 1,585 / 1,593 / 1,620 | 1,593 | 1.05 |  |
| Speed | 2.99 / 2.30 / 2.57 | 2.57 | 2.66 / 2.60 / 2.93 | 2.66 | 1.04 |  |
| `update-join`: ms | 214 / 235 / 220 | 220 | 242 / 280 / 217 | 242 | 1.10 | **worse** |
| PostgreSQL, ms | 313 / 261 / 256 | 261 | 404 / 296 / 309 | 309 | 1.18 |  |
| Speed | 1.46 / 1.11 / 1.16 | 1.16 | 1.67 / 1.06 / 1.43 | 1.43 | 1.23 |  |
| `upsert`: ms | 235 / 239 / 236 | 236 | 241 / 298 / 273 | 273 | 1.16 | **worse** |
| PostgreSQL, ms | 161 / 187 / 169 | 169 | 289 / 201 / 171 | 201 | 1.19 |  |
| Speed | 0.69 / 0.78 / 0.71 | 0.71 | 1.20 / 0.68 / 0.63 | 0.68 | 0.96 | **worse** |
| `delete-half`: ms | 326 / 331 / 306 | 326 | 403 / 351 / 286 | 351 | 1.08 | **worse** |
| PostgreSQL, ms | 86 / 105 / 79 | 86 | 123 / 86 / 81 | 86 | 1.00 |  |
| Speed | 0.26 / 0.32 / 0.26 | 0.26 | 0.31 / 0.25 / 0.28 | 0.28 | 1.08 |  |
| `lock-tenth`: ms | 168 / 156 / 146 | 156 | 155 / 157 / 142 | 155 | 0.99 |  |
| PostgreSQL, ms | 52 / 50 / 53 | 52 | 44 / 60 / 36 | 44 | 0.85 |  |
| Speed | 0.31 / 0.32 / 0.36 | 0.32 | 0.29 / 0.38 / 0.25 | 0.29 | 0.91 | **worse** |

## Interpretation

No fix was measured by itself and no profile was taken, so the causes are guesses.

| Difference | Evidence | Guess at the cause |
|---|---|---|
| CPU time on compute nodes: 8% more for function calls, 3% more for interactive transactions | The ranges do not overlap. The medians differ by 16 to 26 µs per transaction. | Checks that now run for each statement or commit, such as those of [a table lock's release](bug-table_lock_released_before_commit.md) and [PL/pgSQL notices](bug-notice_after_duplicate.md). |
| Rates of function calls and reads by key, 2 to 3% lower | Lower in eight of the nine pairs of runs, but the medians differ by less than the old build's runs do. | The same checks. |
| `upsert`, 16% longer | The ranges do not overlap, but stock PostgreSQL took 19% longer in the same runs. | The narrower conditions for [locking ahead](bug-rows_locked_ahead.md), or noise. |
| `update-join` and `delete-half`, 10% and 8% longer | The ranges overlap. | Noise: stock PostgreSQL's own ratios range from 0.85 to 1.19. |
| `lock-tenth`, 9% slower against PostgreSQL | Waterline's median time is unchanged. | Noise in PostgreSQL's time. |
| Bytes written by the interactive form, 3% more | The ranges do not overlap. | None. |
| Reports 1 and 2, 32% and 8% shorter | The ranges overlap. | None. |

## The earlier comparison

7fe6fc6, with fewer fixes, was compared with a0916a8 by the same method, but with three executions of each bulk write. That machine was noisier:
its CPUs waited 6 to 311 s for the host in a run. `git show 404a605:journal/cost-of-bug-fixes.md` has every run.

| Median of 7fe6fc6 over that of a0916a8 | Function form | Interactive form | Flash sale | Reads by key |
|---|---|---|---|---|
| Rate | 0.83 | 1.12 | 1.02 | 0.92 |
| CPU time on compute nodes | 1.04 | 0.97 | 1.05 | |

The ratios of the reports' times were 0.58 to 1.35, and those of the bulk writes' times 0.96 to 1.16. Neither the function form's 17% lower rate
nor report 3's 35% longer time recurred with 847586c.

## Not measured

Fixes after 847586c are not measured. The peer with standbys, separate machines, overload, cold reads, DuckDB and the other shapes were not repeated.
Nor do these commands aim at the statements that lost a fast path, such as these, whose entries count the requests:

- Bulk changes with [a BEFORE trigger or an assigned unique column](bug-rows_locked_ahead.md), [a correlated WITH query](bug-recheck_reads_cte_of_other_row.md) or
  [run-time partition pruning](bug-recheck_prunes_wrong_partition.md) make one lock request for each row.
- [An upsert that updates through a secondary index](bug-upsert_false_deadlock.md) takes about five round trips instead of two.
- [Each later statement of a streamed pipeline](bug-pipeline_stale_read.md) requests a position.
