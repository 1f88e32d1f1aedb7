# What format 4 and the bug fixes since cd63ffc cost in speed

5f0a425, with the fixes, against cd63ffc. The median rate is 5.7% lower in the function form and 12.5% lower in the interactive form.
**The new build's runs waited longer for the host's CPUs (median 23 s against 6 s), so these figures may overstate the cost.**

## Method

Release builds with default settings, alone on a 32-core AMD EPYC virtual machine with 128 GiB, whose host had other tenants. The builds
alternated, cd63ffc first, for three runs each, with no warm-up round. Each form runs on a new cluster. Every command exited with status 0.

```sh
# Once for each commit:
cargo xtask build --release && cargo xtask bench --help
# Each run:
cargo xtask bench --form function --clients 512 --duration 15 --orders 200000
cargo xtask bench --form interactive --clients 512 --duration 15 --orders 200000
```

## Results

*Ratio* is the new median over the old one. The last three rows cover a whole run: both forms, with their setup.

| Figure | cd63ffc, runs 1 / 2 / 3 | Median | 5f0a425, runs 1 / 2 / 3 | Median | Ratio |
|---|---|---|---|---|---|
| Function form: per second | 62,523 / 61,268 / 62,356 | 62,356 | 60,513 / 58,785 / 57,039 | 58,785 | 0.943 |
| p99, ms | 17.72 / 16.53 / 16.21 | 16.53 | 16.21 / 17.55 / 17.38 | 17.38 | 1.05 |
| Interactive form: per second | 18,473 / 16,459 / 17,918 | 17,918 | 15,679 / 17,463 / 13,767 | 15,679 | 0.875 |
| p99, ms | 51.91 / 57.35 / 51.91 | 51.91 | 61.48 / 54.02 / 72.09 | 61.48 | 1.18 |
| Elapsed, s | 74.8 / 75.4 / 74.8 | 74.8 | 75.4 / 75.2 / 76.1 | 75.4 | 1.01 |
| CPU time, s | 1,036 / 989 / 1,023 | 1,023 | 1,002 / 1,011 / 962 | 1,002 | 0.98 |
| CPUs waiting for the host, s | 5.6 / 14.4 / 5.3 | 5.6 | 23.1 / 9.1 / 57.4 | 23.1 | 4.13 |

## Interpretation

- The function form probably has a real cost. Every new run was slower than every old one, and in the second pair the new build was 4% slower
  although it waited less for the host.
- The interactive form is inconclusive. The ranges overlap, and over all six runs the rate falls as the wait for the host rises, whichever the build.

No change was measured by itself and no profile was taken. Other workloads and commits after 5f0a425 were not measured.
