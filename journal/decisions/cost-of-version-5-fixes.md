# What the bug fixes since 39505730 cost in speed

## Up to 1e29d996

Release builds of 39505730 and 1e29d996 alternated three times, alone on one machine of 32 cores that also ran the clients. The order
workload ran in a closed loop on a million orders, for 6 s with 128 or 512 clients and for 2 s with one. `bench.reports --orders 500000
--runs 5` followed. The invariants held in every run. Rates are transactions a second, and the ratio is that of the medians.

| Form, clients | 39505730 | 1e29d996 | Ratio |
|---|---|---|---|
| Function, 1 | 524, 549, 362 | 568, 517, 372 | 0.99 |
| Function, 128 | 37,585, 36,516, 31,800 | 33,694, 39,797, 33,285 | 0.92 |
| Function, 512 | 61,152, 60,157, 54,133 | 52,689, 60,280, 52,721 | 0.88 |
| Interactive, 1 | 321, 320, 227 | 370, 348, 246 | 1.09 |
| Interactive, 128 | 18,898, 18,017, 16,968 | 17,945, 19,540, 16,497 | 1.00 |
| Interactive, 512 | 25,842, 21,881, 21,026 | 27,008, 22,151, 24,066 | 1.10 |
| Read, 1 | 2,595, 2,666, 2,523 | 2,991, 2,512, 2,744 | 1.06 |
| Read, 128 | 148,394, 134,038, 144,939 | 153,557, 163,990, 141,168 | 1.06 |
| Read, 512 | 464,972, 446,515, 423,425 | 491,341, 423,486, 394,703 | 0.95 |
| Five reports, total ms | 102, 99, 118 | 107, 102, 115 | 1.05 |
| Time that the CPUs waited for the host, s | 14, 17, 35 | 22, 18, 38 | 1.31 |

The function form with 512 clients may have lost 12%: it was slower in two pairs and equal in the third. The ranges overlap, the runs are
short, and 1e29d996 waited longer for the host in each pair, so that cost is neither established nor excluded. The largest rise of a median
p99 is in the interactive form with one client, from 5.4 to 6.3 ms.

This does not measure DDL, loads or migrations. The entries in `journal/bugs` state those costs.

## Up to 9333af12

Release installs of 39505730 and 9333af12, 116 commits later, alternated three times without a warm-up run, 39505730 first, alone on one
virtual machine of 32 AMD EPYC cores that also ran the clients. Each run loaded a million orders into a new local cluster with one compute
node. `pgbench` ran each form in a closed loop, for 5 s with 128 or 512 clients and for 2 s with one, after 3 s that are not counted. Rates
are estimated from a 20% sample of the transactions. "p99 limit" is the first open-loop rate, of 85, 70, 55, 40 and 25% of the run's highest
closed-loop rate, at which the p99 without refunds was at most 20 ms over 7 s. `bench.reports --orders 500000 --runs 5` followed. In every
run the invariants held, and every report was offloaded and matched DuckDB. The table has all runs, in order.

| Form, clients | 39505730 | 9333af12 | Ratio |
|---|---|---|---|
| Function, 1 | 447, 617, 588 | 559, 462, 469 | 0.80 |
| Function, 128 | 37,666, 33,861, 31,571 | 37,835, 40,048, 31,301 | 1.12 |
| Function, 512 | 62,314, 57,841, 59,727 | 57,474, 60,931, 53,614 | 0.96 |
| Function, p99 limit | 53,294, 40,144, 50,752 | 48,809, 42,625, 29,480 | 0.84 |
| Interactive, 1 | 336, 229, 406 | 330, 370, 348 | 1.04 |
| Interactive, 128 | 19,705, 13,589, 17,891 | 18,008, 19,836, 11,635 | 1.01 |
| Interactive, 512 | 25,262, 19,684, 26,748 | 27,012, 25,454, 18,194 | 1.01 |
| Interactive, p99 limit | 21,106, 7,774, 18,741 | 18,999, 21,648, 10,095 | 1.01 |
| Read, 1 | 2,700, 2,297, 3,135 | 2,760, 2,721, 2,812 | 1.02 |
| Read, 128 | 136,195, 143,321, 174,988 | 144,634, 152,727, 144,953 | 1.01 |
| Read, 512 | 426,807, 414,639, 483,422 | 407,298, 456,687, 411,778 | 0.96 |
| Five reports, total ms | 112, 113, 99 | 101, 105, 104 | 0.93 |
| Five reports in DuckDB on local files, total ms | 238, 238, 205 | 209, 208, 193 | 0.87 |
| Time that the CPUs waited for the host, s | 16, 219, 36 | 33, 12, 233 | 0.92 |

No cost and no gain is established: the ranges overlap in every row. The host disturbed one run of each commit, the second of 39505730 and
the third of 9333af12, whose CPUs waited at least six times as long as in any other run.

These costs are not excluded:

- The function form's median is 16% lower at the p99 limit and 4% lower with 512 clients. In both rows, the slower run of each pair is the
  one that waited longer for the host, and one step of the search moves the rate at the p99 limit by 18% or more. With 512 clients the median
  is just below the range of 39505730, and it was also lower in the first comparison, by 12%.
- The function form's median with one client is 20% lower, which the waits do not explain. It is inside the range of 39505730, each figure
  rests on about 200 sampled transactions, and the first comparison gave 0.99.
- The median of reads with 512 clients is 4% lower, just below the range of 39505730. The first comparison gave 0.95.

The reports' 7% is no evidence of a gain, because DuckDB on local files, which runs no code of Waterline, took 13% less time in the same
runs. This comparison does not measure DDL, loads or migrations either, and it recorded no latencies of the order workload.

## Up to ca48bc25

Release installs of 39505730 and ca48bc25, 184 commits later, were compared by the method of the previous section, again on a virtual
machine of 32 AMD EPYC cores. In every run the invariants held, and every report was offloaded and matched DuckDB. The table has all runs,
in order.

| Form, clients | 39505730 | ca48bc25 | Ratio |
|---|---|---|---|
| Function, 1 | 576, 570, 482 | 565, 533, 465 | 0.94 |
| Function, 128 | 41,341, 43,162, 29,570 | 39,742, 21,511, 32,834 | 0.79 |
| Function, 512 | 65,623, 68,735, 61,122 | 63,257, 46,330, 53,884 | 0.82 |
| Function, p99 limit | 55,602, 48,259, 33,823 | 44,051, 39,559, 37,798 | 0.82 |
| Interactive, 1 | 360, 416, 387 | 357, 342, 341 | 0.88 |
| Interactive, 128 | 20,370, 19,961, 13,464 | 19,621, 11,531, 16,983 | 0.85 |
| Interactive, 512 | 27,200, 14,446, 20,886 | 24,361, 21,785, 22,317 | 1.07 |
| Interactive, p99 limit | 23,204, 10,934, 11,611 | 20,549, 15,307, 12,287 | 1.32 |
| Read, 1 | 3,244, 3,062, 2,777 | 3,125, 3,018, 3,150 | 1.02 |
| Read, 128 | 151,893, 177,983, 140,750 | 151,231, 132,870, 163,720 | 1.00 |
| Read, 512 | 443,165, 459,373, 363,207 | 472,135, 381,239, 364,885 | 0.86 |
| Five reports, total ms | 100, 96, 102 | 108, 108, 97 | 1.08 |
| Five reports in DuckDB on local files, total ms | 197, 200, 204 | 212, 209, 193 | 1.04 |
| Time that the CPUs waited for the host, s | 6, 69, 181 | 8, 139, 122 | 1.77 |

No cost and no gain is established. The ranges overlap in every row but the interactive form with one client. The host disturbed four of the
six runs, two of each commit, so the medians are unreliable. The waits are totals of a run, and cannot be assigned to a row.
Only the first pair was undisturbed. In it ca48bc25 was slower in 10 of the 11 rates: by at most 4% in seven, by 10 and 11% in the
interactive form with 512 clients and at the p99 limit, and by 21% in the function form at the p99 limit.

These costs are not excluded:

- The function form with 512 clients was slower in all three pairs, by 4, 33 and 12%, and its median is below the range of 39505730. In the
  third pair ca48bc25 was slower although it waited less for the host.
- The function form's median is 18% lower at the p99 limit. The first pair's 21% is one step of the search: 39505730 met the limit at 85% of
  its highest closed-loop rate, and ca48bc25 only at 70%. In the other two pairs ca48bc25 met it at the higher percentage.
- The interactive form's median with one client is 12% lower, and every run of ca48bc25 was slower than every run of 39505730. That does not
  establish a cost: the ranges are 1% apart, and each figure rests on about 140 sampled transactions, for a standard error near 8%. The
  function form with one client was also slower in all three pairs, by 2 to 6%.
- With 128 clients the medians are 21% lower in the function form and 15% lower in the interactive form, and with 512 clients that of reads
  is 14% lower. In both disturbed pairs, the slower run in these three rows is the one that waited longer. The undisturbed pair gave 0.96,
  0.96 and 1.07.
- The reports took 8% longer, and their median is above the range of 39505730. DuckDB on local files took 4% longer in the same runs.

The interactive form's 1.32 at the p99 limit is no evidence of a gain: the runs of 39505730 alone differ by a factor of 2.1.

## The three comparisons together

The first three columns of figures are the ratios of the medians. Above 1 is faster, except for the reports.

| Form, clients | 1e29d996 | 9333af12 | ca48bc25 | Pairs in which the later commit was slower |
|---|---|---|---|---|
| Function, 1 | 0.99 | 0.80 | 0.94 | 6 of 9 |
| Function, 128 | 0.92 | 1.12 | 0.79 | 4 of 9 |
| Function, 512 | 0.88 | 0.96 | 0.82 | 7 of 9 |
| Function, p99 limit | not measured | 0.84 | 0.82 | 4 of 6 |
| Interactive, 1 | 1.09 | 1.04 | 0.88 | 5 of 9 |
| Interactive, 128 | 1.00 | 1.01 | 0.85 | 6 of 9 |
| Interactive, 512 | 1.10 | 1.01 | 1.07 | 2 of 9 |
| Interactive, p99 limit | not measured | 1.01 | 1.32 | 3 of 6 |
| Read, 1 | 1.06 | 1.02 | 1.02 | 4 of 9 |
| Read, 128 | 1.06 | 1.01 | 1.00 | 4 of 9 |
| Read, 512 | 0.95 | 0.96 | 0.86 | 5 of 9 |
| Five reports, total ms | 1.05 | 0.93 | 1.08 | 5 of 9 |

They suggest that the fixes cost the function form about 4 to 8% of its highest rate. With 512 clients its median was lower in all three
comparisons. The median ratio of the nine pairs is 0.92, and that of the five pairs in which neither run waited over 40 s for the host is
0.96 (0.86 to 1.00). Its rate at the p99 limit, which is the goal's measure, may have lost more: it was 16 and 18% lower, or about one step
of the search.

Neither cost is established. The later commit always ran second, and it waited longer for the host in seven of the nine pairs, including six
of the seven in which it was slower. The interactive form with 512 clients was faster in seven of the same nine pairs.

The medians of the function form with one client and of reads with 512 clients were also lower all three times, but the pairs are split. No
other row shows a consistent cost. The interactive form with one client was slower only in the last comparison, so a cost there would come
from the 68 commits after 9333af12.

To resolve a difference of 5%, repeat the function form with more and longer runs, in random order, on a host without other tenants, and with
smaller steps in the search. None of the comparisons measures DDL, loads or migrations.
