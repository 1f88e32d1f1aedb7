# The first runs on separate machines

Unless another is named, at or near commit f22b0c2, on a development build (optimized, with assertions), over TLS. The machines were virtual, with a
tunnelled network whose round trip was 2 ms idle and 3.2 ms (median TCP connect, p99 12 ms) under load.

## Power loss

Five 4-core machines ran a cluster of three log nodes and one of five, with the object store and the checker
(`cargo xtask fault-test --config FILE --duration 140 --seed 7`) on two more. Power loss dropped unsynced writes. It hit
each of the three log nodes in turn, which was two of the five twice, and then twice every machine but the checker's.

| Log nodes | Committed | Failed | Unknown | Snapshots checked | Violations |
|---|---|---|---|---|---|
| 3 | 12,345 | 3,301 | 9 | 2,066 | 0 |
| 5 | 11,817 | 3,251 | 10 | 2,031 | 0 |

The same schedule at 9b2f265 also had no violation, with 9,374 and 10,298 commits.

The first attempt never reached the check. The checker's clients waited on connections that the restarted machines no
longer had, as the socket tables of both sides showed. They now use TCP keepalives. The schedule was not changed.

## The whole fault matrix

`cargo xtask fault-test` at 9b2f265, each run on its own 8-core machine:

| Arguments | Committed, failed, unknown | Snapshots | Violations |
|---|---|---|---|
| `--seed 11 --log-nodes 3 --combinations 0` (69 single faults) | 89,320; 22,901; 4 | 8,526 | 0 |
| `--seed 12 --log-nodes 5 --combinations 0` (69 single faults) | 72,815; 18,917; 9 | 9,192 | 0 |
| `--seed 13 --log-nodes 3 --roles --combinations 30` | 27,401; 7,319; 4 | 2,622 | 0 |
| `--seed 14 --log-nodes 5 --roles --combinations 30` | 34,981; 9,130; 15 | 3,184 | 0 |

Seeds 15 and 16 (three and five log nodes, 50 combinations each) had no violation after the query server's overflow fix.
An earlier run of seed 13 ended when DuckDB aborted the checker's process. The 30-minute outage
(`tests/log/test_backpressure.py --full-size`) passed at 0bf5bca. With default settings and the transcoder killed, the catalog
served a query 58 s after an unfolded commit and refused one at 60.2 s.

The simulator's planted read from a deposed owner was at one point caught by none of its 200 seeds: an owner that is cut off
from the log alone soon has every key locked. Each run now ends with a directed case, which catches it in 46 seeds of 60.

## Throughput

Twenty-five 8-core machines: 3 log nodes, 6 page servers, 12 compute nodes, and one each for the object store (30 ms
injected), the transcoder, the metadata service with a compactor, and the query server. Six more ran `pgbench`. The
history was 2 million orders, evicted once. `docs/reference/performance.md` has the results.

No machine that was sampled was more than 55% busy, and the log leader was at 22%. The limit is latency. An unloaded
transaction takes 15 ms, about six round trips:

| Step | Round trips |
|---|---|
| Client to compute node | 1 |
| The customer read, which misses the cache | 1 on `place_order` |
| Locks, in parallel with a read position that needs a quorum and waits for the previous request | 2 to 3 |
| Commit | 2 |

With 5,040 connections the median rose to 60-150 ms at 43,000 transactions per second. Failed speculations and waits on
hot customers are the suspects; they were not counted.

## Not tried yet

1. Validate the reads at the log leader, which has the recent changes anyway. A committing speculation then needs no read
   position: two round trips fewer.
2. Keep several read positions in flight.
3. Lock the customer with the read that misses, when the statement is known to update it.
