# Bulk writes

**Problem.** COPY ran at 0.3 to 0.6 times the speed of a heap table. Several other statements made one request for each
row: foreign key checks, updates with a join, upserts, and deletes from tables with unique indexes or children. The first
run of `bench/shapes` put those at 0.01 to 0.2.

**Method.** Two clusters of consecutive development builds, alternately, three runs each, on 16 cores of a machine whose
load average was 200 to 390. A round trip cost about 0.5 ms there, so batching looks better than on an idle machine.

| Change | Shape, rows | Before, ms | After, ms |
|---|---|---|---|
| Write set in an arena; insert checks in the background; four intents in flight | `copy`, 300,000 | 2,897 / 3,604 / 3,625 | 1,704 / 1,670 / 1,111 |
| | `copy-uuid-keys`, 200,000 | 2,870 / 2,186 / 1,884 | 1,251 / 1,004 / 1,127 |
| Fewer allocations for each row and index entry | `copy`, 300,000 | 1,071 / 1,211 / 1,273 | 1,131 / 1,081 / 1,012 |
| Index builds read only their columns | `create-index`, 200,000 | 310 / 1,163 / 299 | 275 / 304 / 310 |
| Parents locked in batches | `copy-foreign-key`, 10,000 | 6,288 / 5,645 / 5,494 | 79 / 98 / 98 |
| The join runs ahead of the update | `update-join`, 20,000 | 1,209 / 1,136 / 1,021 | 88 / 91 / 63 |
| Unique index entries locked in batches | `delete-6-indexes`, 20,000 | 2,150 / 1,614 / 2,161 | 86 / 94 / 86 |
| The input runs ahead of ON CONFLICT | `upsert`, 20,000 | 1,143 / 1,322 / 1,066 | 137 / 102 / 57 |
| Locks return versions, not rows | `update-all`, 100,000 | 906 / 816 / 878 | 728 / 621 / 598 |
| Children prefetched and locked in batches | `delete-cascade`, 100,000 | 1,206 / 1,089 / 926 | 107 / 113 / 109 |

The three changes of the first row were built together, and were not measured separately. The allocations gained about
10%, which is within the noise, and the projection of index builds gained nothing on these narrow rows.

On an idle machine, with release builds and all changes together, the medians of three alternating runs at 1,000,000 rows
went from 7,244 to 2,713 ms (`copy`), 22,830 to 7,902 (`copy-6-indexes`) and 8,823 to 4,531 (`update-all`). The old build did
not finish `copy-foreign-key` or `update-join` at that size within the time limit. At 20,000 rows they went from 9,310 to 111
and from 920 to 43.

## The write set

A B-tree paid for order at every insert, although an index entry is read only at the commit. Now a write is appended, and
each kind of read builds what it needs: a hash index for point reads, sorted segments for scans, and a Bloom filter for a
spilled run. A load in key order builds none, because its key is above every earlier one. Segments merge by size, so a
loop that alternates inserts and range reads stays O(n log n).

## Batches are only attempts

Every batch is a request that never waits. If it meets a lock it is released and halved, and PostgreSQL's own path handles the
locked row. Waits, deadlocks and error messages therefore need no second implementation.

- A foreign key's trigger is given one row. The next rows are found as the handles that follow that row's.
- One `DELETE ... WHERE parent_id = ANY (...)` for a batch of parents was rejected, because it changes how often and in
  what order the children's triggers fire. The original triggers run, and their scans are answered from prefetched ranges.

## What went wrong

- One locked parent sent a whole batch of 20,000 rows down the slow path, and a test took 23 s. A batch is now tried again
  after 256 rows.
- The cache of held locks was cleared when it was full, which could drop a batch before its rows were changed.
- When deletes got a stronger lock mode, two batches kept the weaker one, so each row made its own request again. Every
  test of results still passed. `tests/transactions/test_request_counts.py` exists because of that.
- A failed batch of row locks still went row by row, so one locked row cost 2,048 round trips, and a fault test's update took
  43 s. Halving the batch costs a few dozen.

## Locks in the background

A delete's backend waited about as long as it computed. A scan now locks its next batch, with the entries of unique indexes in
the same request, while the executor changes the current one. Any other lock request first releases that batch, so the statement
never waits while it holds later rows. The scan also decodes only the columns of its filter, and the commit loads its records
in groups. These were built together. SELECT FOR UPDATE uses the batches too, but caches the rows for the updates that follow it.

Release builds on an idle machine, 7ca4a53 against c5755e0, three alternating runs:

| Shape, rows | Before, ms | After, ms |
|---|---|---|
| `delete-half`, 1,000,000 | 2,211 / 2,222 / 2,528 | 1,610 / 1,785 / 1,690 |
| `delete-6-indexes`, 1,000,000 | 2,460 / 2,338 / 2,144 | 1,339 / 1,340 / 1,206 |
| `update-all`, 20,000 | 183 / 95 / 114 | 74 / 85 / 89 |
| `lock-tenth`, 20,000 | 639 / 734 / 849 | 23 / 23 / 24 |
| `create-index`, 1,000,000 | 1,165 / 1,114 / 1,006 | 1,137 / 1,136 / 1,077 |
| `copy-1kb-rows`, 1,000,000 | 2,544 / 2,504 / 2,302 | 2,195 / 2,413 / 3,206 |

The last two did not change.

## Wide rows: no gain

About half of a COPY of 1 KB rows is its commit. Development builds on a loaded machine, in ms for the commit:

| Attempt | Without | With | Outcome |
|---|---|---|---|
| Frame buffers sized at once; no LZ4 for a saving under an eighth (600,000) | 2,147 / 1,118 / 782 | 1,581 / 1,193 / 716 | Kept: CPU time of the log nodes and page servers was 2,940 against 3,500 in the last run |
| 12 intents in flight instead of 4 (600,000) | 1,581 / 1,193 / 716 | 2,128 / 877 / 741 | Dropped |
| The backend builds the next intent without waiting for the gateway (400,000) | 936 / 561 / 681 / 489 | 986 / 633 / 740 / 485 | Dropped |

Both dropped attempts guessed at a wait. With the cluster in memory, the leader's thread was busy for 362 ms of a commit of
392 ms, and copying was the largest item of the log nodes. Sizing its messages' buffers removed one copy for each follower,
which was not measured alone. On the disk, three writers that each extend a file with syncs got 185 MB/s, about the commit's rate.

## Not tried

- Locking the old entries of unique columns in batches for an UPDATE. Whether a value changes is known only row by row.
- Passing a frame's buffer through the log without copying it.
- Streaming intents during a load. The commit of a COPY still starts after its last row; see [large transactions](large-transactions.md).
