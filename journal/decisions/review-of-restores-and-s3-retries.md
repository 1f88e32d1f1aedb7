# Review of restores, S3 retries and hedged reads

An independent attempt on running local clusters, with a development build on an overloaded machine. Nothing was timed.

## Found

`restore --at-time` could include later commits after a backward step of the log leader's clock. With commits at T − 0.1 s,
T + 2.4 s, T − 595 s (the last of its fold) and T + 10 s, the position of T was in the next fold, after the commit of T + 2.4 s.
PostgreSQL stops before that commit. The binary search compares each fold's last timestamp, which is not monotonic.
It was [fixed](../bugs/restore_time_after_clock_step.md).

## Tried without a finding

| Area | Attempt |
|---|---|
| In place, too few | One log node destroyed and one paused: refused, and the old cluster commits afterwards |
| In place, two of three | The third is the leader, and is running, paused or partitioned. It returns, as does a retired node with its former disk. The old log acknowledges nothing. 30% to 50% of the manifest's PUT replies are lost |
| `--at-time` | Three times inside one fold with an insert of 149,000 rows, updates and deletes; offsets +05:45, −11:00 and UTC; a time before a restore in place; an upgraded cluster of format 3; malformed times. All three engines agree with the source |
| Resumed copy | Killed before its manifest, then repeated for an earlier time while PUT replies are lost |
| DuckDB | One process attaches again after each of 12 folds and a compaction, with lost replies, late PUTs, `SlowDown`, `RequestTimeout` and late GETs |

A time with a space before its offset, or with `UTC`, is refused, although PostgreSQL accepts both.

Not tried: another source between two attempts of a copy, objects above 5 GiB, several machines, and the caches of other Iceberg engines.

## Hedging and existing tests

A hedged request consumes one count of a `hang` rule, so `test_statement_outlasts_a_stalled_object_store` stalled one attempt
instead of two. Its count is now 4. The tests that bound GET counts in tiering and prefetching pass unchanged.

## A wrong guess

A DuckDB connection that missed a refund looked like a stale cache. `ATTACH` pins a position, as documented.
