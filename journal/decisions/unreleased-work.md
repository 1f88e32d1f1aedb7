# Unreleased work

## The unreleased work in 6f70970

Work on pipelines, event loops and wide rows followed a0916a8 and failed CI. Its own commits were lost, so 6f70970 holds its final tree as one commit,
which main merged without its changes: every known bug had been reproduced on a0916a8. Its bug fixes were applied separately, and their entries say so.

Its journal describes code that the product does not have, so it stays there. `git show 6f70970:journal/NAME.md` prints `event-loops`,
`latency-between-machines`, `pipelines`, `two-hundred-million-orders` and `wide-rows`.

### A test that failed now and then

`test_uncached_read_takes_one_request` waited for a statement during which `waterline_client_requests_total` rose by exactly one. That counter includes the
periodic requests of the node's background workers, so on a slow machine no such statement might come. As in 6f70970, the test now reads
`waterline_client_pooled_requests_total`, which counts only the requests of the backends that run clients' statements. Its assertion is unchanged.

## The unreleased work in eb8734ee

The work that followed 39505730 failed CI too, in `test_logins_to_template`, which showed a real bug. Its commits were lost, so eb8734ee holds its final tree, and main merged that without its changes.
Its parts were ported by hand, with their bug fixes, or dropped:

| Part | Outcome |
|---|---|
| `restore --at-time`, parallel and resumable copies | Ported. A search that reads about 32 deltas replaces its linear one. `test_restore_under_faults.py` is not ported |
| S3 throttling, hedged reads, copies inside the store | Ported |
| 20-bit key filters, merges of delete files | Ported |
| The query server's change cache, more offloaded expressions, 128-bit numerics, semi-join filters, row counts without ANALYZE | Ported. Its fix of grouping keys is dropped, because main has its own |
| Diagnosis across nodes, the probe for dead compute nodes | Ported. The functions that took a node's name are dropped: the built-in ones now work on any node |
| Rust tests beside pytest | Ported |
| Short range reads as points, lookahead in a WITH query, a BEGIN that the gateway answers | Dropped. Its own measurements show no gain in rate beyond the noise, and a replica of key ranges is to replace the row cache that they extend |
| The reorganization of the extension's layers | Dropped. It moves files that have changed much since, and keeping an attempt's state in one place addresses the same cause |
| Less contention on the path of a function call (8% and 4% there) | Not yet ported. It belongs with the next work on the gateway |
| Large appends as files, a streaming `waterline load` | Not yet ported. The first changes when key reservations are revoked, which commits without locks will rely on |
| Its promise check and soak | Not yet ported. They belong with the check of the final design |

| Its bug | In main |
|---|---|
| `offloaded_distinct_returns_duplicates`, `grouping_sets_merge_equivalent_keys`, `json_operators_skip_invalid_escapes`, `offloaded_parallel_create_table_as_fails`, `removed_node_keeps_lease`, `restart_from_manifest_panics`, `load_rejects_public_host_name` (for `migrate`), the feed's temporary files, `build_cleanup_races_with_completion` (`superseded_build_cleanup_races`), `table_lock_waiters_exhaust_backends` | Present. `journal/bugs/` has each fix, or `docs/known-issues.md` lists the bug |
| `row_queue_ignores_transaction_timeout`, `increment_convoy` | Present, and open in eb8734ee too. Their tests were taken over, and the first is fixed |
| `call_reads_freed_statement`, `dump_revokes_internal_function`, `restore_time_after_clock_step`, `append_needs_a_fold_after_its_commit` | Never in main: each is in one of the features, and the ports include their fixes |
| A compute node that vanished once in a stress run; a fenced, expired read that got 58030 instead of 72000 | Seen once each, never reproduced, and without a test |
