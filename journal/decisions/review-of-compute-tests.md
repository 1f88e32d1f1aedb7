# Review of restated compute, restore and upgrade tests

A model that wrote none of these changes read their test diffs. It ran only the tests that it added or changed, three times each, and none against a broken build.

| Commit | Change | Verdict |
|---|---|---|
| 783f6d6 | A skipped node terminates the session with 57P01 | As designed. The cases of a view under a missed DROP TABLE or DROP COLUMN were deleted instead of restated; restored in `test_paused_node_loses_temporary_view.py` |
| 03326fd | Set-up statements retry after 40001 | As strict: no assertion is retried |
| f340041 | `xmax` gives 0A000 | As designed. The two deleted files read it where it is now refused, except for an upsert, which is still compared with PostgreSQL |
| 43b0402 | The purge tests edit `pg_index` to avoid the new rewrite | The same assertions. The expected error of the last test shows that the keys stay |
| 50c556c | 53300 when idle sessions hold every backend | As designed, but [after 4 s instead of 1 s](../bugs/open_blocks_exhaust_backends.md). `test_failure_in_a_queue_aborts_the_block` lost the 40001 of `max_queue_wait_ms`; restored with an active backend |
| 50c556c | 55 refused waiters instead of 60, and a queue of 45 instead of 38 | Both follow from the budget of 3/4 of 60 backends. The test of hot rows is stricter: it counts waits and applied updates |
| ada6c85 | No test changed | |
| da78c1a | A rule's read of a key with two versions gives 40001 | As designed. After the rollback, the check for non-matching rows in `test_rule_reads_stale_index_entry.py` was vacuous; it now checks that both actions are undone |
| 09b3611 | Removed `xfail` marks and a moved helper | Stricter |
| 41e04fe | A strict `xfail`, and one more statement | Stricter |
| 483aef6, 9636373, 6d193ea | Added faults and cases | Stricter: every earlier case and assertion stays |
| 8d260ea | Two rolling passes instead of three | A rollback, an upgrade and the finalization still run under load. The first upgrade is now offline, which is equivalent while the simulated release differs only in its version range |

## Two limits that had no test

Both are bugs, and have `xfail` tests.

- **`drop_owned_selects_wrong_grantor`.** With an uncommitted membership, `select_revoker` takes the first inherited role that has any privilege on the temporary table. PostgreSQL
  takes the one with the most grant options. One grantor and one plain grantee suffice to keep SELECT. With two grantors, SELECT stays and an INSERT that PostgreSQL keeps is
  revoked. The result is right on the same node, and with a committed membership.
- **`clickhouse_truncates_to_nine_digits`.** On a plain `numeric` or a `numeric(38,18)`, `=`, `IN` and `>=` with `'0.0000000001'` match 0, and `<` misses it. Plain Parquet gives
  PostgreSQL's rows, so the cause is the catalog's `Decimal(76, 9)`. A quotient has 9 digits instead of 20 or 18. An unquoted constant in `=`, and a cast to `decimal(76,20)`, are right.
  A declared `numeric(18,9)` truncates on plain Parquet too, which is ClickHouse's dialect.
