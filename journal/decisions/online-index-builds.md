# Online index builds

## Problem

CREATE INDEX CONCURRENTLY made the index ready for writers, and then locked and indexed 1,024 rows at a time through the page servers. That took 48 s for each million
cold orders, evicted the hot rows of other tables, made each fold search the index so far, and could not resume.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| Writers maintain the index from the start, and the job attaches files beside their entries | Folds must keep each deletion that finds no entry, the attachment must convert them, and page servers must keep them. Writers of a unique index cannot see the job's entries |
| Writers append changed keys to a side table | A third state of an index, with its own barrier, and a cost for each writer until a failed build is dropped |
| Build before writers know the index, and catch up from storage | The last round blocks writers. Each changed row is read twice |

The third changes neither writers, folds nor page servers. The index is always that of one snapshot, so each duplicate is a real one, and it is found before a writer can fail on it.
That made the withdrawal of a failed index from its writers unnecessary. The barrier for writers existed already.

| Question | Rejected | Chosen |
|---|---|---|
| The tasks' key ranges | Computing them again at a resumption: two manifests of one watermark have different files | They are part of the job |
| Workers | Sessions on all compute nodes, as in a load: they need the statement's user and settings, and another function in the catalog | PostgreSQL's parallel workers |
| Resuming | A new index that adopts the files, whose names contain the old one's id | REINDEX CONCURRENTLY completes the old index |
| Sorting | A second phase that merges the runs by key range, which doubles the bytes in the log | Compaction merges them |

## Measurements

`python -m bench.bulk_load --orders 6000000`, a development build on 12 cores that compilers shared, at load averages of 50 to 165, with 30 ms of store latency and no compactor. Each figure is one run.
The traffic is 9,600 inserts and 400 cold refunds a second, and its latencies include the client's queue.

| Index | Seconds | CPU µs per row, five busiest roles | Seconds beside traffic | p99 of inserts before and during, ms |
|---|---|---|---|---|
| `customer_id` | 3.0 | 1.65 | 3.7 | 48, 185 |
| Unique, random text | 9.9 | 3.2 | 20.1 | 36, 543 |

At that CPU time 150 million rows need 250 and 480 core-seconds. The unique build uses two cores on average. Probably it waits for the search for duplicates, which is one merge
while no file has several row groups.

| Change | Before | After |
|---|---|---|
| Tasks from 2.1 million rows instead of 8.4, for the two indexes | 7.3 and 16.9 s | 3.0 and 13.2 s |
| Reading ahead in the search for duplicates | 13.2 s | 9.9 s |
| That, and rounds that read 8,192 rows at once instead of 2,048; unique, beside traffic | Did not end in 31 s of traffic | 20.1 s |
| ANALYZE starts 16 runs at once; the load of 1,082 MB | 21.4 and 25.1 s | 11.6 s |

The load's low rate had been blamed on the busy machine. A profile by second showed its tasks ending after 6 s, and then about 15 s of consecutive cold reads.
It takes 62 ms of CPU for each MB, so 400 MB/s needs 25 cores.

## Not built

- Plain CREATE INDEX is one backend's write set. Its index is not in the control state before the commit, so it can have no job.
- A round over evicted changes reads all keys of each file that has a new delete. With refunds in every file that is two scans of the table's keys on one core, so on billions
  of rows the rounds converge only if the page servers hold the changes of that long. Reading the keys at the new delete positions would remove this.
- Parallel validation of constraints, widening an integer without a rewrite, and jobs in the simulator.
