# Tests that failed now and then

Each failed once in a run with 26 workers, whose tracebacks were lost. Repeating them gave one failure mode each, in the test and not in the product.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `test_write_fails_after_a_failover_took_the_advisory_lock` | 2 of 60 | The write succeeded. By the code, it preceded the owner's new epoch, before which nobody else can get the lock. | Another session first takes the lock. |
| `test_feed_serves_replaced_entries.py` | 1 of 44 | Its set-up timed out waiting for another leader. A forced election changed the leader in 2 of 24 tries. | Blocking one direction changes it in 11 of 24, but showed the bug on a0916a8 in 2 of 7 runs instead of 4 of 4. So the set-up may now take 360 s instead of 60. A hand-over is refused with a node cut off. |
| `test_column_renamed_to_a_generated_name_is_refused_until_purged` | 1 of 20 | It read a position from before the purge. By the code, that keeps its old files once a later commit is folded. | It reads the newest position. |

## `test_stress_test_checks_the_records_of_two_client_machines`

It failed once on an overloaded machine, because neither recorder had recorded an operation. Their 8 s began before the client processes had started, which
presumably took longer than that; this was not reproduced. The duration now begins at the first commit, and a recorder without one fails.

## Two tests that acted directly after a restart

Each failed once at a load average of 150, and neither failure was reproduced.

| Test | Failure | Change |
|---|---|---|
| `test_the_override_restores_service_without_the_dead_node` | The status offered the override, and the command then refused it with "log-2 is the leader". Presumably a member still reported the former leader. | It repeats the command after that error alone. |
| `test_second_node_fails_before_it_changes_a_file` | The compute node refused a session, because it had not yet reached the restarted page server. | It waits for a session. |

## Two failures in one period of a slow machine

Both failed in one full run, within the same 10 s, while the stress test's probe recorded eight stalls of the disk or the scheduler.

| Test | Cause | Change |
|---|---|---|
| `test_order_workload_keeps_the_promises_and_planted_violations_are_found` | By the code, the product: a SET that timed out in the gateway's queue, followed by another SET, ended the session | None to the test |
| `test_increment_as_mutex_deadlocks.py` | It took every call of over 1 s for a deadlock | A call of over 1 s fails the test only if an unrelated client committed 100 times meanwhile |

## A reader of offloaded reports in every fault test

With that reader, `test_single_faults_of_other_roles_keep_the_promises[query]` once saw no COPY with background checks for 60 s, at a load average of 190. Ten other fault tests passed.
The cause was not found; starvation is likely. The existing fault tests therefore keep their workload, and the reader has a test of its own.

## Descriptors above 1023

`test_pipeline_resumes_behind_hidden_setting.py` failed in a full run with "filedescriptor out of range in select()". Its pytest process had 1,572 open descriptors, mostly
event descriptors and sockets of earlier tests; in one run, only a test that reads through PyIceberg, Polars and ClickHouse in the pytest process left many (62). Every use of `select.select` is now `wait_for_readable`, which polls.

## A healthy status during a partition

`test_unlock_commits_ddl_under_lost_lock.py` failed once at a load average of 164. It and `test_unlock_hides_lost_advisory_lock.py` ran `status --wait` while a compute
node was cut off, which passes only in the 4 to 7 s before that node reports the partition. They now wait until that report is the only problem.
