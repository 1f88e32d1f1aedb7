# Races in the regression tests

A model read every test in `tests/regressions` for races that can fail a correct product. Only the first below was seen to fail.

| Tests | Race | Change |
|---|---|---|
| `override_misses_late_fold`, `override_accepts_diverged_log` | If an election preceded the kill, compute-0 sent its commits again to the new leader, and the next INSERT got 23505. A kill after 1 s or 3 s reproduced it, and passes with the change. | The partition also cuts compute-0 off from the followers. |
| Those that count values or bytes in a node's directory, and `override_keeps_lost_commits` | A running node can delete or rename a listed file. | They use `read_live_files`. |
| `fold_lands_in_bucket_copy`, `metadata_on_bucket_copy_stops_tiering` | The collector can delete a listed object. | The copy lists again. |
| `damaged_spill_file_commits`, `nodes_share_data_directory`, those that kill the newest backend | A listed descriptor, thread or process can disappear. A paused node's children can still be writing. | They skip it or list again, and wait for the whole tree to stop. |
| `cancel_lost_in_gateway` | Independent timers, 80 ms apart, ordered the statement, the cancel request and the end of the stall. | Each timer also waits for the previous step. |
| Those that use one reply of `status`, or expect a flush after a sleep | The reply can lack the leader, the watermark or a problem, and the flush can be late. | They wait for it. |

These keep a margin of about a second or less, because it is their fault's timing or what detects their bug:
`hot_row_writers_starve_ddl`, `overlapping_transactions_starve_ddl`, `rerun_restarts_statement_timeout`, `statement_timeout_counts_earlier_time`,
`retried_lock_skips_targets` and `overlapping_copy_breaks_restore`.
