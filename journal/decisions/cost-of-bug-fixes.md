# What the bug fixes since a0916a8 cost in speed

10c3cd80, with the fixes, against a0916a8. The ratios of the median rates are 1.05 for the function form, 0.98 for the interactive form, 1.50 for
the flash sale and 0.79 for reads by key. The median times of bulk writes are 9 to 78% longer. **The host was contended in the first three of the six
runs, two of them of a0916a8, so the ratios are unreliable and the higher rates show no gain.** In reads by key, `copy`, `update-join` and `upsert`,
every new run was slower than both old ones.

## Method

Release builds with default settings, alone on a 32-core AMD EPYC virtual machine with 128 GiB. The builds alternated, a0916a8 first, for three
runs each, with no warm-up round. A run is these commands and the script below, each on a new cluster. Every command that ran exited with status 0.
The last two commands run after the script, and are skipped if the run has already taken 200 and 195 s. The first run of a0916a8 skipped both (`-` in
the tables), so its medians for reads by key and bulk writes are of two runs.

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

| Seconds | a0916a8, runs 1 / 2 / 3 | 10c3cd80, runs 1 / 2 / 3 |
|---|---|---|
| Elapsed | 207 / 205 / 187 | 231 / 172 / 173 |
| CPU time | 1,369 / 1,352 / 1,473 | 1,524 / 1,505 / 1,509 |
| CPUs waiting for the host | 134 / 225 / 33 | 106 / 3 / 16 |

a0916a8 waited longer in every pair of runs, which favours the new build in the three transaction workloads. Reads by key and bulk writes have the
opposite bias: only the new build has a slow first run, in which stock PostgreSQL also took 1.5 to 3 times as long as in that build's other runs.

*Ratio* is the new median over the old one. *Outside* marks a new median of Waterline's outside the range of the old build's runs.

## Transactions

CPU time and bytes are per transaction, for all replicas. CPU time in all includes the load generator.

| Figure | a0916a8, runs 1 / 2 / 3 | Median | 10c3cd80, runs 1 / 2 / 3 | Median | Ratio | Outside |
|---|---|---|---|---|---|---|
| Function form: per second | 29,634 / 57,063 / 58,838 | 57,063 | 37,768 / 62,580 / 59,780 | 59,780 | 1.05 | better |
| p99, ms | 34.18 / 24.86 / 17.55 | 24.86 | 32.20 / 16.37 / 17.20 | 17.20 | 0.69 | better |
| CPU µs, compute nodes | 330.3 / 212.6 / 213.0 | 213.0 | 296.4 / 216.3 / 226.7 | 226.7 | 1.06 |  |
| CPU µs, in all | 532.0 / 326.5 / 324.5 | 326.5 | 461.3 / 319.7 / 337.5 | 337.5 | 1.03 |  |
| Bytes written | 1,112 / 1,361 / 1,386 | 1,361 | 1,259 / 1,372 / 1,336 | 1,336 | 0.98 |  |
| Interactive form: per second | 19,148 / 8,665 / 18,007 | 18,007 | 10,328 / 18,317 / 17,668 | 17,668 | 0.98 |  |
| p99, ms | 53.49 / 110.59 / 55.11 | 55.11 | 99.12 / 51.40 / 54.02 | 54.02 | 0.98 |  |
| CPU µs, compute nodes | 834.6 / 1,424.5 / 871.3 | 871.3 | 1,502.6 / 910.9 / 935.8 | 935.8 | 1.07 |  |
| CPU µs, in all | 1,133.4 / 1,938.7 / 1,191.8 | 1,191.8 | 2,009.5 / 1,226.2 / 1,257.5 | 1,257.5 | 1.06 |  |
| Bytes written | 1,880 / 2,092 / 2,095 | 2,092 | 2,676 / 2,195 / 1,969 | 2,195 | 1.05 | **worse** |
| Flash sale: per second | 36,725 / 27,906 / 59,422 | 36,725 | 30,171 / 57,854 / 55,222 | 55,222 | 1.50 |  |
| p99, ms | 25.87 / 34.18 / 16.37 | 25.87 | 31.88 / 17.03 / 18.08 | 18.08 | 0.70 |  |
| CPU µs, compute nodes | 280.5 / 308.5 / 220.8 | 280.5 | 359.6 / 243.3 / 245.6 | 245.6 | 0.88 |  |
| CPU µs, in all | 447.0 / 490.3 / 337.4 | 447.0 | 570.8 / 366.2 / 376.2 | 376.2 | 0.84 |  |
| Bytes written | 2,271 / 2,027 / 2,190 | 2,190 | 2,352 / 2,403 / 2,552 | 2,403 | 1.10 | **worse** |
| Reads by key: per second | - / 82,377 / 71,016 | 76,696.5 | 29,092 / 66,032 / 60,742 | 60,742 | 0.79 | **worse** |

## Reports

Each run's figure is the median of five executions after a first one.

| Figure | a0916a8, runs 1 / 2 / 3 | Median | 10c3cd80, runs 1 / 2 / 3 | Median | Ratio | Outside |
|---|---|---|---|---|---|---|
| Report 1, ms | 145 / 92 / 78 | 92 | 115 / 75 / 97 | 97 | 1.05 |  |
| Report 2, ms | 66 / 49 / 51 | 51 | 57 / 47 / 51 | 51 | 1.00 |  |
| Report 3, ms | 402 / 240 / 241 | 241 | 391 / 326 / 247 | 326 | 1.35 |  |
| Report 4, ms | 86 / 63 / 123 | 86 | 133 / 119 / 68 | 119 | 1.38 |  |
| Report 5, ms | 108 / 59 / 58 | 59 | 169 / 74 / 65 | 74 | 1.25 |  |

## Bulk writes

Each run's figure is one execution on 200,000 rows. Speed is stock PostgreSQL's time over Waterline's, in the same run.

| Figure | a0916a8, runs 1 / 2 / 3 | Median | 10c3cd80, runs 1 / 2 / 3 | Median | Ratio | Outside |
|---|---|---|---|---|---|---|
| `copy`: ms | - / 457 / 473 | 465 | 956 / 546 / 535 | 546 | 1.17 | **worse** |
| PostgreSQL, ms | - / 725 / 757 | 741 | 1,181 / 701 / 731 | 731 | 0.99 |  |
| Speed | - / 1.59 / 1.60 | 1.595 | 1.24 / 1.28 / 1.37 | 1.28 | 0.80 | **worse** |
| `update-all`: ms | - / 481 / 584 | 532.5 | 1,594 / 692 / 572 | 692 | 1.30 | **worse** |
| PostgreSQL, ms | - / 1,419 / 1,515 | 1,467 | 4,453 / 1,558 / 1,480 | 1,558 | 1.06 |  |
| Speed | - / 2.95 / 2.59 | 2.77 | 2.79 / 2.25 / 2.59 | 2.59 | 0.94 |  |
| `update-join`: ms | - / 182 / 262 | 222 | 607 / 267 / 396 | 396 | 1.78 | **worse** |
| PostgreSQL, ms | - / 243 / 287 | 265 | 742 / 301 / 294 | 301 | 1.14 |  |
| Speed | - / 1.34 / 1.10 | 1.22 | 1.22 / 1.13 / 0.74 | 1.13 | 0.93 |  |
| `upsert`: ms | - / 220 / 245 | 232.5 | 643 / 298 / 266 | 298 | 1.28 | **worse** |
| PostgreSQL, ms | - / 186 / 196 | 191 | 497 / 183 / 196 | 196 | 1.03 |  |
| Speed | - / 0.85 / 0.80 | 0.825 | 0.77 / 0.62 / 0.74 | 0.74 | 0.90 | **worse** |
| `delete-half`: ms | - / 245 / 356 | 300.5 | 722 / 332 / 377 | 377 | 1.25 | **worse** |
| PostgreSQL, ms | - / 76 / 133 | 104.5 | 137 / 81 / 82 | 82 | 0.78 |  |
| Speed | - / 0.31 / 0.37 | 0.34 | 0.19 / 0.24 / 0.22 | 0.22 | 0.65 | **worse** |
| `lock-tenth`: ms | - / 136 / 158 | 147 | 439 / 150 / 160 | 160 | 1.09 | **worse** |
| PostgreSQL, ms | - / 34 / 60 | 47 | 83 / 53 / 54 | 54 | 1.15 |  |
| Speed | - / 0.25 / 0.38 | 0.315 | 0.19 / 0.35 / 0.34 | 0.34 | 1.08 |  |

## Interpretation

No fix was measured by itself and no profile was taken, so the causes are guesses.

The third pair of runs is the only one in which both builds waited less than 100 s for the host. It was chosen after the measurement.

| Third run of 10c3cd80 over that of a0916a8 | Function form | Interactive form | Flash sale | Reads by key |
|---|---|---|---|---|
| Rate | 1.02 | 0.98 | 0.93 | 0.86 |
| CPU time on compute nodes | 1.06 | 1.07 | 1.11 | |

| Difference | Evidence | Guess at the cause |
|---|---|---|
| CPU time on compute nodes, 6 to 7% more in the standard mix | The ranges overlap, but the third pair agrees, and 847586c took 3 to 8% more. | Checks that now run for each statement or commit, such as those of [a table lock's release](../bugs/table_lock_released_before_commit.md) and [PL/pgSQL notices](../bugs/notice_after_duplicate.md). |
| Reads by key, 21% lower | The ranges do not overlap. The best new run is 7% below the worst old one. But a0916a8 itself ran at 64,851 to 69,178 in the comparison with 847586c. | The same checks, and noise. |
| `copy`, `upsert` and `update-join`, 17%, 28% and 78% longer | The ranges do not overlap. In the third pair they took 13%, 9% and 51% longer, while PostgreSQL's times differed by less than 4%. | For the last two, the narrower conditions for [locking ahead](../bugs/rows_locked_ahead.md). |
| `update-all`, `delete-half` and `lock-tenth`, 30%, 25% and 9% longer; reports 3 to 5, 25 to 38% longer | The ranges overlap. | Noise. |
| Flash sale, 50% higher rate | Two runs of a0916a8 were contended, and its third was faster than every new run. | Noise. |
| Bytes written by the flash sale, 10% more | The ranges do not overlap, but a0916a8 wrote 2,322 to 2,414 in the comparison with 847586c. | None. |

## Earlier comparisons

Two builds with fewer fixes were compared with a0916a8 by the same method, 7fe6fc6 with three executions of each bulk write.
`git show 404a605:journal/decisions/cost-of-bug-fixes.md` has every run of 7fe6fc6, and `git show 5547e80f:journal/decisions/cost-of-bug-fixes.md` of 847586c.

| Median over that of a0916a8 | 7fe6fc6 | 847586c |
|---|---|---|
| Rate: function form / interactive form / flash sale / reads by key | 0.83 / 1.12 / 1.02 / 0.92 | 0.98 / 1.05 / 0.98 / 0.97 |
| CPU time on compute nodes: function form / interactive form / flash sale | 1.04 / 0.97 / 1.05 | 1.08 / 1.03 / 1.08 |
| Times of reports | 0.58 to 1.35 | 0.68 to 1.09 |
| Times of bulk writes | 0.96 to 1.16 | 0.93 to 1.16 |

The CPUs waited 6 to 311 s for the host in a run of the first comparison, and 9 to 46 s in the second, the least noisy of the three.

## Not measured

Fixes after 10c3cd80 are measured only [in part](#b20fea5c). The peer with standbys, separate machines, overload, cold reads, DuckDB and the other shapes were not repeated.
Nor do these commands aim at the statements that lost a fast path, such as these, whose entries count the requests:

- Bulk changes with [a BEFORE trigger or an assigned unique column](../bugs/rows_locked_ahead.md), [a correlated WITH query](../bugs/recheck_reads_cte_of_other_row.md) or
  [run-time partition pruning](../bugs/recheck_prunes_wrong_partition.md) make one lock request for each row.
- [An upsert that updates through a secondary index](../bugs/upsert_false_deadlock.md) takes about five round trips instead of two.
- [Each later statement of a streamed pipeline](../bugs/pipeline_stale_read.md) requests a position.

## b20fea5c

The same method, with only the two forms and the reports. Each cell has runs 1 / 2 / 3.

| Figure | a0916a8 | b20fea5c | Ratio |
|---|---|---|---|
| CPUs waiting for the host, s | 4 / 86 / 28 | 7 / 11 / 21 | |
| Function form: per second | 70,291 / 48,510 / 59,704 | 64,047 / 59,600 / 59,452 | 1.00 |
| p99, ms | 14.82 / 20.58 / 17.20 | 15.57 / 17.03 / 16.86 | 0.98 |
| Interactive form: per second | 18,850 / 15,757 / 17,782 | 16,930 / 17,845 / 17,984 | 1.00 |
| p99, ms | 51.40 / 62.10 / 53.49 | 57.92 / 53.49 / 51.91 | 1.00 |
| Report 1, ms | 142 / 80 / 87 | 119 / 94 / 80 | 1.08 |
| Report 2, ms | 52 / 51 / 54 | 47 / 52 / 50 | 0.96 |
| Report 3, ms | 273 / 302 / 301 | 199 / 261 / 308 | 0.87 |
| Report 4, ms | 70 / 82 / 128 | 70 / 79 / 81 | 0.96 |
| Report 5, ms | 106 / 59 / 177 | 57 / 65 / 109 | 0.61 |

In the first pair, which was the least contended, the rates' ratios are 0.91 and 0.90.
