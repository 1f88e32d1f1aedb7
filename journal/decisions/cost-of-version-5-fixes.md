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

## Up to aa948e00

Release installs of 39505730 and aa948e00, 221 commits later, were compared by the same method, again on a virtual machine of 32 AMD EPYC
cores, but aa948e00 ran first in each pair. A planned fourth pair was skipped by a time limit that was set in advance. In every run the
invariants held, and every report was offloaded and matched DuckDB. The table has all runs, in order.

| Form, clients | 39505730 | aa948e00 | Ratio |
|---|---|---|---|
| Function, 1 | 596, 338, 369 | 614, 318, 401 | 1.09 |
| Function, 128 | 42,602, 32,236, 35,904 | 32,811, 13,687, 32,654 | 0.91 |
| Function, 512 | 63,632, 53,728, 58,364 | 56,306, 24,331, 55,898 | 0.96 |
| Function, p99 limit | 54,396, 37,680, 41,045 | 48,030, 17,017, 39,065 | 0.95 |
| Interactive, 1 | 400, 303, 232 | 310, 278, 265 | 0.92 |
| Interactive, 128 | 19,745, 14,962, 15,886 | 18,019, 8,149, 15,722 | 0.99 |
| Interactive, 512 | 25,362, 19,699, 21,485 | 23,646, 13,552, 24,496 | 1.10 |
| Interactive, p99 limit | 21,647, 10,821, 14,973 | 16,664, 5,394, 13,630 | 0.91 |
| Read, 1 | 3,021, 2,312, 2,218 | 3,065, 2,138, 2,156 | 0.93 |
| Read, 128 | 174,584, 149,074, 96,055 | 144,096, 107,789, 120,611 | 0.81 |
| Read, 512 | 459,192, 401,984, 354,023 | 416,516, 292,138, 379,050 | 0.94 |
| Five reports, total ms | 96, 112, 118 | 96, 129, 118 | 1.05 |
| Five reports in DuckDB on local files, total ms | 192, 215, 217 | 173, 252, 237 | 1.10 |
| Time that the CPUs waited for the host, s | 3, 96, 51 | 23, 530, 52 | 1.02 |

No cost and no gain is established: the ranges overlap in every row. The host disturbed the second and third pairs. The second run of
aa948e00 waited 530 s, the longest wait in any comparison, and was slower than its pair's other run in every rate, by up to 58%. In the first
pair aa948e00 waited 23 s against 3 s, and was slower in 9 of the 11 rates, by 7 to 23%. In the third pair the waits were equal, and it was
slower in 6 rates, by 1 to 9%, and faster in 5, by 7 to 26%.

These costs are not excluded:

- The function form was slower in all three pairs: by 12, 55 and 4% with 512 clients, by 23, 58 and 9% with 128, and by 12, 55 and 5% at the
  p99 limit. In each pair both commits met that limit at the same step of the search, so the last row follows from the closed-loop rate.
- The interactive form was slower in all three pairs with 128 clients, by 9, 46 and 1%, and at the p99 limit, by 23, 50 and 9%.
- The median of reads is 19% lower with 128 clients and 6% lower with 512. The third pair gave 1.26 and 1.07.

The reports took 5% longer, and DuckDB on local files took 10% longer in the same runs.

## The four comparisons together

The first four columns of figures are the ratios of the medians. Above 1 is faster, except for the reports.

| Form, clients | 1e29d996 | 9333af12 | ca48bc25 | aa948e00 | Pairs in which the later commit was slower |
|---|---|---|---|---|---|
| Function, 1 | 0.99 | 0.80 | 0.94 | 1.09 | 7 of 12 |
| Function, 128 | 0.92 | 1.12 | 0.79 | 0.91 | 7 of 12 |
| Function, 512 | 0.88 | 0.96 | 0.82 | 0.96 | 10 of 12 |
| Function, p99 limit | not measured | 0.84 | 0.82 | 0.95 | 7 of 9 |
| Interactive, 1 | 1.09 | 1.04 | 0.88 | 0.92 | 7 of 12 |
| Interactive, 128 | 1.00 | 1.01 | 0.85 | 0.99 | 9 of 12 |
| Interactive, 512 | 1.10 | 1.01 | 1.07 | 1.10 | 4 of 12 |
| Interactive, p99 limit | not measured | 1.01 | 1.32 | 0.91 | 6 of 9 |
| Read, 1 | 1.06 | 1.02 | 1.02 | 0.93 | 6 of 12 |
| Read, 128 | 1.06 | 1.01 | 1.00 | 0.81 | 6 of 12 |
| Read, 512 | 0.95 | 0.96 | 0.86 | 0.94 | 7 of 12 |
| Five reports, total ms | 1.05 | 0.93 | 1.08 | 1.05 | 6 of 12 |

They suggest that the fixes cost the function form about 4 to 9% of its highest rate. With 512 clients its median was lower in all four
comparisons. The median ratio of the twelve pairs is 0.91, that of the six pairs in which neither run waited over 40 s for the host is
0.94 (0.86 to 1.00), and the last pair, with equal waits, gave 0.96. Its rate at the p99 limit, which is the goal's measure, was 16, 18 and
5% lower, and the median ratio of those nine pairs is 0.88.

The order of the runs does not explain this: the later commit ran second in the first three comparisons and first in the fourth. The cost is
still not established, because the later commit waited longer for the host in ten of the twelve pairs, including nine of the ten in which
it was slower with 512 clients. The runs do not show whether that is chance or an effect of the later commits. The interactive form with
512 clients was faster in eight of the same twelve pairs.

The median of reads with 512 clients was also lower all four times, but the pairs are split. The interactive form with 128 clients was slower
in nine pairs, with a median ratio of 0.96. With one client its median was 12 and 8% lower in the last two comparisons only, so a cost there
would come from the commits after 9333af12. No other row shows a consistent cost.

To resolve a difference of 5%, repeat the function form with more and longer runs, in random order, on a host without other tenants, and with
smaller steps in the search. None of the comparisons measures DDL, loads or migrations.
