# Large inserts as files, and the CPU time of a load

## Problem

The threshold for files followed only the log's budget, and only new or empty tables took that path. An insert of 550 MB beside page servers of 128 MiB went as intents,
and replay paused at its commit until the transcoder had folded it. Orders of an unrelated table waited for up to 6 s.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| A page server skips the commit, and raises the horizon of its tables | It would also cover updates. But older versions must then be hidden, also in its checkpoint and in the replicas that copy from it, and only that server knows of the skip |
| The leader refuses intents beyond the page servers' free disk | Transactions that commit today would fail |
| Every table with only inserts takes the file path, from a quarter of the smallest log or page server budget | The table's range reads become cold, its resident copy is loaded again, and its writers wait for one fold. Updates are not covered |

Emptiness was a policy and not a safety condition: a concurrent insert could always make the table non-empty before the commit, and the row locks give uniqueness.
So the scan for a first row is deleted. Two things had to change for a table that takes orders:

- An attachment revoked every older key reservation, which fails an open block with 40001. Only a job's does now, because its tasks take no row lock.
- Without a transcoder the commit would make the table unavailable. It now waits until its files are staged, and fails instead.

With these the same insert, on a development build at a load average of 300, delayed the longest of 1,869 orders for 0.24 s. That is one run.

A wrong guess was that the threshold alone would do. The leader admits a file only if it fits the room of the fullest disk, which may be a page server's, so a file
of 26 MB waited for ever beside budgets of 16 MiB. The size of a file now follows that budget too.

## CPU time of `waterline load`

Six million reference orders, 1,082 MB of CSV, on 12 cores that compilers shared. A profile of the earlier release build, of 62 ms for each MB:

| Share | Where |
|---|---|
| 22% | PostgreSQL's own code and libc: parsing CSV, numbers and timestamps |
| 10% | The extension: encoding rows and sorting the write set |
| 20% | The gateways' scan threads, which encode Parquet and read for ANALYZE |
| 13% | The kernel, zeroing new pages. About half was in the command, for a buffer and a temporary file of each task |

The tasks ended after 5.5 s, which is 200 MB/s. The last fold and ANALYZE took another 4 to 12 s; ANALYZE reads a bounded number of rows.

| Change | Before | After |
|---|---|---|
| Tasks stream their range of the file through `tokio-postgres`: the command's CPU ms for each MB, three alternating runs of development builds at a load average of 300 | 6.8, 6.9, 4.2 | 2.6, 3.0, 4.2 |
| ANALYZE reads 300,000 rows instead of a million, so each run is one batch; one run of the release build | 3.0 s | 1.9 s |

All roles together took 77, 88 and 71 ms before, and 75, 59 and 70 after. The rates were 41, 34 and 44 MB/s, and 38, 68 and 47. The load of the machine varied more than that,
so no gain in the rate is shown. The release build's best run took 52 ms for each MB, at which 32 idle cores would reach at most 615 MB/s. The target of 400 MB/s is not measured.

## Not built

- Plain CREATE INDEX and ADD PRIMARY KEY already commit as files, so the log does not limit them. They spill on one compute node and cannot resume.
- Widening an integer without a rewrite needs every reader of older files to convert: point reads, page copies, statistics, compaction and the query server.
- `waterline load` into a table with rows, validation of constraints from column files, and jobs in the simulator.
