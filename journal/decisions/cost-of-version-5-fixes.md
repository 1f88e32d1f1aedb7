# What the bug fixes since 39505730 cost in speed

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
