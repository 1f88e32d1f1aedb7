# Known kinds of fault and their tests

Other systems have published reports of lost, doubled and corrupted rows. This table maps each kind of fault to the
Waterline tests that exercise it. The classification is model-labelled from summaries of the reports, and none of the faults
was reproduced in its original system. A function without a file is in the preceding file.

| # | Kind of fault | Source | Tests |
|---|---|---|---|
| 1 | An update nulls a large column that it did not set | PostHog | `tests/faults/test_known_faults.py`: `test_partial_update_keeps_a_large_untouched_column` |
| 2 | Collapsing several versions of a key loses data | ingestr | `crates/transcoder/tests/tiering/scenarios.rs`: `one_key_inserted_updated_deleted_and_reinserted_within_a_fold`; the test of row 1 |
| 3 | A value outside the column format's range is silently replaced | Airbyte, tap-postgres | `crates/columnar/tests/files/values.rs`: `extreme_values_survive_folding_and_compaction`; `tests/sql/test_sql_scripts.py`: `test_script_matches_heap[types]` |
| 4 | An infinite date or timestamp is converted to a finite one | Airbyte | `tests/faults/test_known_faults.py`: `test_infinite_dates_and_timestamps_filter_and_sort_as_on_heap`; `crates/columnar/tests/files/values.rs`: `infinite_timestamp_is_null_for_analytics_and_never_pruned` |
| 5 | A reader omits the default of an added column on old rows | PeerDB | `tests/analytics/test_analytics_engines.py`: `test_old_rows_show_the_default_of_an_added_column`; `crates/columnar/tests/files/values.rs`: `added_column_shows_its_default_on_old_rows_before_and_after_compaction` |
| 6 | A primary key update leaves the old row | Spice | `tests/faults/test_known_faults.py`: `test_changed_and_swapped_cold_keys_leave_no_old_row` |
| 7 | A delete is routed by the row's new partition or sort value | Flink CDC | `tests/analytics/test_analytics_engines.py`: `test_table_equals_postgres` (table `events`); the test of row 6, because files are sorted by key |
| 8 | Compaction misses a concurrent update or delete | StarRocks | `crates/transcoder/tests/tiering/scenarios.rs`: `compaction_that_missed_a_delete_is_refused_until_it_carries_it`, `fold_prepared_against_compacted_files_is_refused` |
| 9 | Compacted files are visible before their deletes | moonlink | The first test of row 8; `crates/transcoder/tests/tiering/random_histories.rs`: `every_retained_position_equals_the_model` |
| 10 | A fully deleted batch shifts later row positions | moonlink | `crates/transcoder/tests/tiering/scenarios.rs`: `positions_stay_correct_after_whole_pages_are_deleted` |
| 11 | A read near the watermark misses rows | Fluss | `crates/cli/tests/client/history.rs`: `reads_at_every_position_equal_the_model`; `tests/analytics/test_query_server.py`: `test_every_position_keeps_its_rows_and_columns_in_both_tiers` |
| 12 | The tiers encode one key differently, which doubles its row | Fluss | `tests/faults/test_known_faults.py`: `test_hot_version_replaces_the_cold_one_for_every_key_type`; `tests/differential/test_differential.py`: `test_random_statements_match_heap` |
| 13 | Garbage collection deletes a file that is in use or not yet published | SlateDB | `crates/transcoder/tests/tiering/scenarios.rs`: `collection_with_no_grace_period_spares_leased_and_unpublished_files`; `tests/tiering/test_tiering.py`: `test_long_scans_survive_compaction_and_collection` |
| 14 | A paused writer recreates a collected manifest | SlateDB | `crates/metadata/tests/manifest_writer.rs`: `paused_writer_cannot_win_a_collected_number`; `tests/tiering/test_tiering.py`: `test_standby_takes_over_from_killed_and_paused_nodes` |
| 15 | A put with an unknown outcome is treated as failed | duckdb-iceberg, Iceberg | `crates/metadata/tests/manifest_writer.rs`: `put_with_an_unknown_outcome_commits_exactly_once`; `tests/tiering/test_tiering.py`: `test_unreliable_puts_change_no_answer` |
| 16 | A failed upload advances the durable position | Neon | `tests/faults/test_known_faults.py`: `test_failed_upload_loses_no_row_after_a_restart_without_local_state`; `tests/tiering/test_tiering.py`: `test_failed_uploads_do_not_advance_the_watermark` |
| 17 | Readers disagree on the commit order | Jepsen on Amazon RDS for PostgreSQL | `tests/faults/test_faults.py`: `test_combined_faults_keep_the_promises`, through `check_snapshot_order` in `tests/faults/checker.py` |
| 18 | Power loss or a damaged minority loses acknowledged writes | Jepsen on NATS | `sim/tests/simulation.rs`: `quick_seeds_keep_every_promise`; `tests/log/test_log.py`: `test_a_damaged_node_cannot_elect_a_leader_that_lacks_commits` |

## Limits

- Rows 3 and 4: values that Iceberg cannot hold are NULL for analytics engines, as `docs/reference/types.md` states. Only PostgreSQL
  returns them exactly.
- Row 5: the test with stock engines runs without a compactor. The test across a compaction uses Waterline's own reader.
- Row 12: the deterministic test has 24 key types. Enum and composite keys are left to the differential test's random schemas.
- Row 18: these tests drop unsynced writes only in the simulator.
