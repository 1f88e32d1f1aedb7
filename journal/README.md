# Journal

## Decisions

- [Credentials that cannot reach hidden tables](decisions/analytics-credentials.md)
- [The backend's CPU time](decisions/backend-cpu.md)
- [The backend pool, and speculation at the protocol](decisions/backend-pool.md)
- [Fewer waits in the backend](decisions/backend-waits.md)
- [Backpressure](decisions/backpressure.md)
- [The baseline](decisions/baseline.md)
- [Batching in the log and the page servers](decisions/batching.md)
- [Round trips of a transaction block](decisions/block-round-trips.md)
- [Branches](decisions/branches.md)
- [Bulk jobs: loads that exceed the log](decisions/bulk-jobs.md)
- [Bulk writes](decisions/bulk-writes.md)
- [One position per query through a stateless catalog](decisions/catalog-positions.md)
- [Replicating the catalog as rows](decisions/catalog-replication.md)
- [The change feed](decisions/change-feed.md)
- [Shortening CI](decisions/ci-duration.md)
- [Client connections in the gateway](decisions/client-connections.md)
- [Diagnosis across nodes](decisions/cluster-diagnosis.md)
- [Toward 200,000 a second on separate machines](decisions/cluster-runs.md)
- [Format 4: a cluster version, timestamps and attachments](decisions/cluster-version.md)
- [Cold reads wait without a backend](decisions/cold-waits.md)
- [Waterline's own index inside Parquet files](decisions/column-file-index.md)
- [Validation at the log leader, by column](decisions/column-validation.md)
- [Commit blocks](decisions/commit-blocks.md)
- [Computing the history instead of storing it](decisions/computed-history.md)
- [Mistakes that `config check` accepted](decisions/configuration-checks.md)
- [Why a third of the cores were idle](decisions/core-binding.md)
- [What the bug fixes since a0916a8 cost in speed](decisions/cost-of-bug-fixes.md)
- [What the fixes of wrong answers cost in speed](decisions/cost-of-correctness.md)
- [What format 4 and the bug fixes since cd63ffc cost in speed](decisions/cost-of-format-4-and-fixes.md)
- [What the bug fixes since 39505730 cost in speed](decisions/cost-of-version-5-fixes.md)
- [Costs that grew with the history](decisions/costs-that-grow-with-history.md)
- [Rotating credentials without a restart](decisions/credential-rotation.md)
- [Probing a silent compute node](decisions/dead-compute-probe.md)
- [Scans over deleted keys](decisions/deleted-keys.md)
- [Deletes that race a compaction](decisions/deletes-across-compaction.md)
- [Deploying from the docs alone, and stopping a node without failing a commit](decisions/deployment-trial.md)
- [Transaction blocks that hold no backend](decisions/detached-blocks.md)
- [Engines keep their own dialects](decisions/engine-dialects.md)
- [The gateway's event loops](decisions/event-loops.md)
- [What the code assumes of S3, Iceberg, Parquet, raft-rs and PostgreSQL](decisions/external-assumptions.md)
- [Failover and backpressure](decisions/failover-and-backpressure.md)
- [A review of the fast paths](decisions/fast-path-review.md)
- [Known kinds of fault and their tests](decisions/fault-kinds.md)
- [Checking the promises from outside](decisions/fault-test.md)
- [Random faults beside DDL](decisions/faults-beside-ddl.md)
- [The first runs on separate machines](decisions/first-cluster-runs.md)
- [The first run at full size](decisions/first-run-at-full-size.md)
- [The fold's speed and memory](decisions/fold-speed-and-memory.md)
- [Fencing and garbage collection without clocks](decisions/garbage-collection.md)
- [Reads by key in the gateway](decisions/gateway-reads.md)
- [From the backend to the gateway](decisions/gateway-transport.md)
- [The health model](decisions/health-model.md)
- [Hand-over of hot rows](decisions/hot-row-hand-over.md)
- [Values that Iceberg cannot hold](decisions/iceberg-values.md)
- [Old and empty disks](decisions/incarnations.md)
- [A convoy of expired increments](decisions/increment-convoy.md)
- [Incremental reports](decisions/incremental-reports.md)
- [Transaction blocks and short batches on the backend pool](decisions/interactive-transactions.md)
- [Tests that failed now and then](decisions/intermittent-test-failures.md)
- [GIN and hash indexes](decisions/inverted-indexes.md)
- [Checking concurrent histories](decisions/isolation-histories.md)
- [Opaque keys, and transaction slots](decisions/keys-and-slots.md)
- [Large runs of the cold tier](decisions/large-runs.md)
- [Large transactions stream their intents at commit](decisions/large-transactions.md)
- [Latency between machines](decisions/latency-between-machines.md)
- [Keeping the hot rows](decisions/layers-across-restarts.md)
- [Packets and bytes at the log leader](decisions/leader-packets.md)
- [Other libraries' calls are redirected in the server's symbol table](decisions/library-calls.md)
- [Live migration](decisions/live-migration.md)
- [Loading resident tables](decisions/loading-resident-tables.md)
- [Our own storage under `s3s`](decisions/local-object-store.md)
- [Locating replaced rows, and the fold at 300,000 transactions a second](decisions/locating-replaced-rows.md)
- [The lock convoy](decisions/lock-convoy.md)
- [Lock escalation](decisions/lock-escalation.md)
- [Lock-free commits on compute nodes](decisions/lock-free-commits-on-compute-nodes.md)
- [Lock-free commits at the log leader](decisions/lock-free-commits.md)
- [Lock recovery](decisions/lock-recovery.md)
- [Bytes and latency on the log's path](decisions/log-bytes.md)
- [The log's commit path](decisions/log-commit-path.md)
- [Tiering with many active tables](decisions/many-tables.md)
- [The daily peak on nine servers](decisions/nine-servers.md)
- [LISTEN and NOTIFY across compute nodes](decisions/notifications.md)
- [Offloading what BI tools send](decisions/offloading-bi-queries.md)
- [One machine after lock-free commits and the range cache](decisions/one-machine-after-lock-free-commits.md)
- [Online index builds](decisions/online-index-builds.md)
- [Leads that have no test](decisions/open-leads.md)
- [Sequences that ascend across the cluster](decisions/ordered-sequences.md)
- [The page server's store](decisions/page-server-store.md)
- [Page-server threads and memory](decisions/page-server-threads.md)
- [Row-group and page size](decisions/parquet-layout.md)
- [Sharing round trips among the statements of a pipeline](decisions/pipelines.md)
- [The table and index access methods](decisions/postgres-access-methods.md)
- [An hour of the program test](decisions/program-test-hour.md)
- [Checking concurrent programs against stock PostgreSQL](decisions/program-test.md)
- [Purging deleted data](decisions/purge.md)
- [The query server's SQL](decisions/query-binder.md)
- [Joins, caches and admission in the query server](decisions/query-joins-and-caches.md)
- [Memory limits in the query server](decisions/query-memory.md)
- [Sending large queries from PostgreSQL to a query server](decisions/query-offload.md)
- [Which of DataFusion's rules the query server uses](decisions/query-rules.md)
- [Races in the regression tests](decisions/races-in-regression-tests.md)
- [Races in the cluster tests](decisions/races-in-tests.md)
- [Key ranges in the row cache](decisions/range-replica.md)
- [Removing the caveats that described wrong results](decisions/remaining-caveats.md)
- [Keeping reports away from the orders](decisions/report-isolation.md)
- [Crates, layers and areas](decisions/repository-layout.md)
- [Statements that made a request for each row](decisions/requests-per-row.md)
- [Restoring to a time, and the speed of the copy](decisions/restore-to-a-time.md)
- [Review of pacing, cold waits and the untiered share](decisions/review-of-backpressure.md)
- [Review of the fast paths of transaction blocks](decisions/review-of-block-round-trips.md)
- [Review of bulk jobs](decisions/review-of-bulk-jobs.md)
- [Review of the catalog's S3 endpoint](decisions/review-of-catalog-endpoint.md)
- [Review of the change feed](decisions/review-of-change-feed.md)
- [Review of commit blocks](decisions/review-of-commit-blocks.md)
- [Review of restated compute, restore and upgrade tests](decisions/review-of-compute-tests.md)
- [Review of detached blocks](decisions/review-of-detached-blocks.md)
- [Review of library calls, unique workers, database rules and the purge of children](decisions/review-of-extensions.md)
- [Review of gateway reads](decisions/review-of-gateway-reads.md)
- [Review of incremental reports](decisions/review-of-incremental-reports.md)
- [Review of GIN and hash indexes](decisions/review-of-inverted-indexes.md)
- [Review of live migration](decisions/review-of-live-migration.md)
- [Review of the row locator and the load of resident tables](decisions/review-of-locator-and-resident-load.md)
- [Review of lock-free commits on compute nodes](decisions/review-of-lock-free-commits-on-compute-nodes.md)
- [Review of lock recovery and the standby log node](decisions/review-of-lock-recovery.md)
- [Review of the log's half of lock-free commits](decisions/review-of-marks.md)
- [Review of offloading](decisions/review-of-offloading.md)
- [Review of online index builds](decisions/review-of-online-index-builds.md)
- [Review of the query server's joins and caches](decisions/review-of-query-joins-and-caches.md)
- [Review of the range cache](decisions/review-of-range-replica.md)
- [Review of the wider offload, the change cache and the report queues](decisions/review-of-reports.md)
- [Review of restated analytics tests and rewritten fault tests](decisions/review-of-restated-tests.md)
- [Review of restores to a time, diagnosis across nodes and the probe of compute nodes](decisions/review-of-restore-and-diagnosis.md)
- [Review of credential rotation, column compression, admission and increment waits](decisions/review-of-rotation-and-log-columns.md)
- [Review of row blocks](decisions/review-of-row-blocks.md)
- [Review of session-ending errors, the attempt's state and shared plans](decisions/review-of-sessions.md)
- [Review of the statement cache and of the newly batched locks](decisions/review-of-statement-cache.md)
- [Review of the store's nodes, throttling and compaction rules](decisions/review-of-store-nodes.md)
- [Review of the changes for tail latency](decisions/review-of-tail-latency.md)
- [Review of undo and branches](decisions/review-of-undo.md)
- [Independent test of notifications, and of four fixes of wrong answers](decisions/review-of-waits-and-notifications.md)
- [Review of the tests that the member registry and format 4 changed](decisions/review-restore-and-format-4.md)
- [The roofline of the storage roles](decisions/roofline.md)
- [Fewer round trips: increments and reservations](decisions/round-trips.md)
- [The formats of row blocks and of key ranges](decisions/row-blocks-and-key-ranges.md)
- [The row cache and speculation](decisions/row-cache-and-speculation.md)
- [Throttling, `RequestTimeout` and late reads](decisions/s3-throttling-and-hedging.md)
- [Scans inside PostgreSQL](decisions/scans-in-postgres.md)
- [Scheduling on one machine](decisions/scheduling.md)
- [Sequence ranges](decisions/sequence-ranges.md)
- [A limit of the node ends the session](decisions/session-ending-errors.md)
- [Three common setups that turned sharing off](decisions/sharing-plans-and-pools.md)
- [Short reads](decisions/short-reads.md)
- [The production client in the simulator](decisions/simulated-client.md)
- [Binding the nodes that DDL skips](decisions/skipped-nodes.md)
- [Comparing with stock PostgreSQL](decisions/sql-comparison.md)
- [A cache for unprepared statements](decisions/statement-cache.md)
- [Partitions, subplans, CTEs and OR](decisions/statement-forms.md)
- [What still grew under steady load](decisions/steady-state.md)
- [The built-in store on several nodes](decisions/store-of-several-nodes.md)
- [Checking the promises at the full rate](decisions/stress-test.md)
- [The open loop's tail](decisions/tail-latency.md)
- [Getting PostgreSQL and the test tools onto a fresh machine](decisions/tools-and-archive.md)
- [Log entries by column](decisions/transposed-entries.md)
- [The main job on 200 million orders](decisions/two-hundred-million-orders.md)
- [Undo by time, and a day of history](decisions/undo-by-time.md)
- [A library's background workers run on one node, fenced by a row](decisions/unique-workers.md)
- [Unreleased work](decisions/unreleased-work.md)
- [A share of the page server's disk for untiered data](decisions/untiered-share.md)
- [What a statement sees after a wait](decisions/visibility-after-waits.md)
- [Wait epochs](decisions/wait-epochs.md)
- [Waits and deadlocks across nodes](decisions/waits-and-deadlocks.md)
- [Where the time goes on separate machines](decisions/where-time-goes-on-separate-machines.md)
- [Where the time goes](decisions/where-time-goes.md)
- [One very large row](decisions/wide-rows.md)

## Bugs

- [aborted_increments_retain_chunks](bugs/aborted_increments_retain_chunks.md)
- [activity_garbles_encoded_query](bugs/activity_garbles_encoded_query.md)
- [Tiering stopped when an added metadata service became active](bugs/added_metadata_service.md)
- [Updates took FOR UPDATE after ADD COLUMN ... UNIQUE](bugs/added_unique_column_key_lock.md)
- [advisory_holder_ignores_timeout](bugs/advisory_holder_ignores_timeout.md)
- [advisory_lock_holder_waits_for_report_slot](bugs/advisory_lock_holder_waits_for_report_slot.md)
- [An advisory lock ended before its holder's commit was decided](bugs/advisory_lock_released_before_commit.md)
- [Percentiles, distinct counts and sorts with a limit did not spill](bugs/aggregates_do_not_spill.md)
- [allow_untested_version_is_ignored](bugs/allow_untested_version_is_ignored.md)
- [ALTER ignored the temporary tables of other nodes](bugs/alter_ignores_remote_temporary_tables.md)
- [ALTER TABLE skipped another node's temporary users](bugs/alter_table_skips_remote_temporary_users.md)
- [ambiguous_lateral_name_is_answered](bugs/ambiguous_lateral_name_is_answered.md)
- [An analytics user's token was not checked](bugs/analytics_user_token_is_unchecked.md)
- [ANALYZE hid later triggers and partitions from its node](bugs/analyze_hides_later_triggers.md)
- [ANALYZE held its sample's whole rows](bugs/analyze_holds_whole_rows.md)
- [ANALYZE read a wide row from storage at every comparison](bugs/analyze_reads_row_per_comparison.md)
- [appended_authority_hides_expiry](bugs/appended_authority_hides_expiry.md)
- [An attachment at a pinned watermark named collected files](bugs/attachment_names_collected_files.md)
- [A change of an attribute's collation corrupted an index on a function](bugs/attribute_change_corrupts_function_index.md)
- [A change of an attribute deadlocked with writers](bugs/attribute_change_deadlocks_with_writers.md)
- [RENAME ATTRIBUTE missed another node's new typed table](bugs/attribute_rename_misses_new_typed_table.md)
- [The certificate authority expired without a warning](bugs/authority_expires_unnoticed.md)
- [Autocommit waiters took all backends](bugs/autocommit_waiters_exhaust_backends.md)
- [backend_functions_omit_sessions](bugs/backend_functions_omit_sessions.md)
- [backend_shows_in_session](bugs/backend_shows_in_session.md)
- [The background purge keeps the values of a dropped primary key](bugs/background_purge_keeps_former_key.md)
- [A backup after a purge contained the purged rows](bugs/backup_keeps_purged_rows.md)
- [Batched deletes by ctid deadlocked](bugs/batch_delete_by_ctid_deadlocks.md)
- [batch_restarts_statement_timeout](bugs/batch_restarts_statement_timeout.md)
- [batched_duplicate_ignores_updater](bugs/batched_duplicate_ignores_updater.md)
- [batched_insert_hides_serialization_failure](bugs/batched_insert_hides_serialization_failure.md)
- [block_rows_have_wrong_ctid_order](bugs/block_rows_have_wrong_ctid_order.md)
- [`branch delete --config` destroyed a running branch](bugs/branch_delete_ignores_running_branch.md)
- [A branch kept its position readable in the parent](bugs/branch_pin_exposes_parent_position.md)
- [build_without_files_retains_deleted_rows](bugs/build_without_files_retains_deleted_rows.md)
- [bulk_commit_waits_without_timeout](bugs/bulk_commit_waits_without_timeout.md)
- [bulk_do_nothing_locks_skipped_rows](bugs/bulk_do_nothing_locks_skipped_rows.md)
- [A bulk insert evicted a resident table](bugs/bulk_insert_evicts_resident_table.md)
- [The bundled PostgreSQL misread five time zones](bugs/bundled_postgres_misreads_time_zones.md)
- [DDL skipped a node without a free connection](bugs/busy_node_is_skipped_by_ddl.md)
- [busy_pipeline_is_refused_forever](bugs/busy_pipeline_is_refused_forever.md)
- [busy_pipeline_loses_connection](bugs/busy_pipeline_loses_connection.md)
- [c_nextval_repeats_values](bugs/c_nextval_repeats_values.md)
- [cached_function_crosses_sessions](bugs/cached_function_crosses_sessions.md)
- [cached_literal_skips_domain_check](bugs/cached_literal_skips_domain_check.md)
- [cached_plan_repeats_constant_call](bugs/cached_plan_repeats_constant_call.md)
- [cached_statement_keeps_old_lexemes](bugs/cached_statement_keeps_old_lexemes.md)
- [cached_statement_omits_error_position](bugs/cached_statement_omits_error_position.md)
- [cancel_closes_before_signal](bugs/cancel_closes_before_signal.md)
- [cancel_fails_unsent_query](bugs/cancel_fails_unsent_query.md)
- [cancel_lost_before_statement](bugs/cancel_lost_before_statement.md)
- [cancel_lost_behind_lone_sync](bugs/cancel_lost_behind_lone_sync.md)
- [cancel_lost_behind_savepoint](bugs/cancel_lost_behind_savepoint.md)
- [cancel_lost_in_gateway](bugs/cancel_lost_in_gateway.md)
- [cancel_lost_in_pipeline](bugs/cancel_lost_in_pipeline.md)
- [canceled_copy_commits](bugs/canceled_copy_commits.md)
- [DDL skipped healthy nodes after a cancellation](bugs/canceled_ddl_skips_healthy_nodes.md)
- [A canceled DROP DATABASE left the nodes' catalogs different](bugs/canceled_drop_database.md)
- [A cancelled statement kept running on the query server](bugs/cancelled_offload_keeps_admission.md)
- [DDL that reached a table by a cascade deadlocked across nodes](bugs/cascade_cross_node_deadlock.md)
- [DROP ... CASCADE did not lock the indirect temporary dependents on other nodes](bugs/cascade_skips_indirect_temporary_locks.md)
- [A temporary object that a cascade had dropped blocked the next statement](bugs/cascaded_temporary_object_blocks_drop.md)
- [case_takes_collation_of_condition](bugs/case_takes_collation_of_condition.md)
- [catalog_collector_deletes_other_cluster](bugs/catalog_collector_deletes_other_cluster.md)
- [catalog_keeps_expired_snapshots](bugs/catalog_keeps_expired_snapshots.md)
- [catalog_lock_gets_nodes_skipped](bugs/catalog_lock_gets_nodes_skipped.md)
- [The catalog refused a pin between two watermarks](bugs/catalog_refuses_pin_between_watermarks.md)
- [The catalog refused the text columns of a pin of format version 1](bugs/catalog_refuses_rewritten_old_pin.md)
- [catalog_repair_restores_revoked_privilege](bugs/catalog_repair_restores_revoked_privilege.md)
- [catalog_reports_invalid_range_as_outage](bugs/catalog_reports_invalid_range_as_outage.md)
- [LOCK TABLE of a system catalog bound one node](bugs/catalog_table_lock_binds_one_node.md)
- [VACUUM FULL of a system catalog failed another node's DDL](bugs/catalog_vacuum_fails_remote_ddl.md)
- [An event trigger's caught error skipped the checks of a type change](bugs/caught_ddl_error_skips_type_checks.md)
- [certificate_of_other_host_is_adopted](bugs/certificate_of_other_host_is_adopted.md)
- [certificates_command_refuses_appended_authority](bugs/certificates_command_refuses_appended_authority.md)
- [`config certificates` replaced the authority's key, or signed with another's](bugs/certificates_command_replaces_authority.md)
- [chain_keeps_modes_of_failed_block](bugs/chain_keeps_modes_of_failed_block.md)
- [The changes of a large transaction shared a position](bugs/changes-of-a-large-transaction-share-a-position.md)
- [checkpoint_omits_copied_layer](bugs/checkpoint_omits_copied_layer.md)
- [Iceberg engines compared `citext` by bytes](bugs/citext_compares_as_bytes.md)
- [A running ClickHouse skipped matching rows after a column took another's name](bugs/clickhouse_condition_cache.md)
- [In ClickHouse a correlated count of no rows is NULL](bugs/clickhouse_correlated_count_is_null.md)
- [ClickHouse's `%` ignores the scale of a decimal](bugs/clickhouse_decimal_modulo_ignores_scale.md)
- [ClickHouse divides an integer by a product of `numeric` columns wrongly](bugs/clickhouse_division_by_numeric_product.md)
- [ClickHouse divided an integer by a plain `numeric` wrongly](bugs/clickhouse_division_by_plain_numeric.md)
- [ClickHouse's IN misses decimals](bugs/clickhouse_in_list_misses_decimals.md)
- [ClickHouse's `>` misses NaN](bugs/clickhouse_nan_comparison.md)
- [ClickHouse's NULL settings change two other results](bugs/clickhouse_null_settings_change_reports.md)
- [Products of `numeric` columns overflow in ClickHouse](bugs/clickhouse_numeric_product_overflows.md)
- [ClickHouse could not read a prefix with `%`](bugs/clickhouse_prefix_with_percent_sign.md)
- [ClickHouse read another table for some names](bugs/clickhouse_table_names.md)
- [ClickHouse reads `time` as a number of microseconds](bugs/clickhouse_time_is_microseconds.md)
- [ClickHouse shifted every `timestamp` outside UTC](bugs/clickhouse_time_zone.md)
- [ClickHouse drops the fraction of a timestamp constant](bugs/clickhouse_timestamp_constant_loses_fraction.md)
- [ClickHouse truncated constants and quotients to nine digits](bugs/clickhouse_truncates_to_nine_digits.md)
- [ClickHouse orders UUIDs by their second half first](bugs/clickhouse_uuid_order.md)
- [A forward step of the clock deleted files under a scan](bugs/clock_step_expires_scan_lease.md)
- [Every fold was refused after a fast clock had been corrected](bugs/clock_step_stops_tiering.md)
- [close_reaches_statement_timeout](bugs/close_reaches_statement_timeout.md)
- [cluster_name disabled table locks](bugs/cluster_name_disables_table_locks.md)
- [cold_reads_exhaust_backends](bugs/cold_reads_exhaust_backends.md)
- [The collector deleted the deltas of a damaged checkpoint](bugs/collector_trusts_damaged_checkpoint.md)
- [colliding_sequences_lose_ranges](bugs/colliding_sequences_lose_ranges.md)
- [commit_drops_repaired_index_statistics](bugs/commit_drops_repaired_index_statistics.md)
- [compactor_reports_ended_outage](bugs/compactor_reports_ended_outage.md)
- [A change of a composite type corrupted an index on a function](bugs/composite_change_corrupts_index.md)
- [A compute node could not start while the log was nearly full](bugs/compute_cannot_start_on_full_log.md)
- [compute_files_keep_purged_samples](bugs/compute_files_keep_purged_samples.md)
- [A compute node deleted another server's database](bugs/compute_node_deletes_foreign_database.md)
- [An index on a concatenation kept outdated entries](bugs/concatenation_index_loses_entry.md)
- [A concurrent build blocked its own node's writers without end](bugs/concurrent_build_blocks_local_writers.md)
- [A concurrent index build blocked another node's writers without limit](bugs/concurrent_build_blocks_remote_writers.md)
- [A concurrent index build blocks the writers of a third node](bugs/concurrent_build_blocks_third_node.md)
- [A concurrent index build ignores lock_timeout while it waits for a row](bugs/concurrent_build_ignores_lock_timeout.md)
- [CREATE DATABASE on two nodes at once restarted a node](bugs/concurrent_database_creation_restarts_node.md)
- [concurrent_deltas_exceed_memory_budget](bugs/concurrent_deltas_exceed_memory_budget.md)
- [REINDEX CONCURRENTLY read the catalog before its lock](bugs/concurrent_reindex_checks_before_lock.md)
- [REINDEX CONCURRENTLY failed a running ON CONFLICT](bugs/concurrent_reindex_fails_running_insert.md)
- [REINDEX CONCURRENTLY accepted invalid options](bugs/concurrent_reindex_ignores_options.md)
- [concurrent_scans_exceed_memory_budget](bugs/concurrent_scans_exceed_memory_budget.md)
- [Two statements with CONCURRENTLY failed on two nodes](bugs/concurrently_fails_across_nodes.md)
- [config_check_accepts_unusable_store](bugs/config_check_accepts_unusable_store.md)
- [A configuration error printed an access key](bugs/config_error_prints_access_key.md)
- [A configuration error printed a misplaced secret](bugs/config_error_prints_misplaced_secret.md)
- [A configuration error printed a credential](bugs/config_error_prints_password.md)
- [confirmed_bulk_blocks_invalidate_slot](bugs/confirmed_bulk_blocks_invalidate_slot.md)
- [connection_limit_counts_one_node](bugs/connection_limit_counts_one_node.md)
- [connection_limit_counts_wal_senders](bugs/connection_limit_counts_wal_senders.md)
- [A function in a CHECK constraint sees a commit that happened during a wait for the row](bugs/constraint_reads_after_row_wait.md)
- [contended_deferrable_value_deadlocks](bugs/contended_deferrable_value_deadlocks.md)
- [converted_increment_overflows_row_queue](bugs/converted_increment_overflows_row_queue.md)
- [copied_record_reads_false_xmin](bugs/copied_record_reads_false_xmin.md)
- [COPY FROM PROGRAM found no program](bugs/copy_program_lacks_path.md)
- [copy_trigger_reads_stale_position](bugs/copy_trigger_reads_stale_position.md)
- [correlated_aggregate_stays_local](bugs/correlated_aggregate_stays_local.md)
- [CREATE DATABASE races with a login to its template](bugs/create_database_races_with_login.md)
- [CREATE INDEX waited for an open REINDEX](bugs/create_index_waits_for_reindex.md)
- [A CROSS JOIN failed if its left input exceeded memory](bugs/cross_join_does_not_spill.md)
- [Filters on `ctid` matched nothing in UPDATE and DELETE](bugs/ctid_filter_misses_rows.md)
- [WHERE CURRENT OF changed a new row with the same key](bugs/current_of_changes_other_row.md)
- [currval was stale after COPY into a temporary table](bugs/currval_misses_temporary_copy.md)
- [A cursor followed a later value of waterline.read_lsn](bugs/cursor_follows_changed_read_lsn.md)
- [nextval descended after a cursor's second lock](bugs/cursor_lock_keeps_sequence_range.md)
- [cursor_retry_ends_session](bugs/cursor_retry_ends_session.md)
- [A node that was cut off answered from its old catalog](bugs/cut_off_node_uses_old_catalog.md)
- [cut_off_sender_stalls_consumer](bugs/cut_off_sender_stalls_consumer.md)
- [A cutover cannot refresh a view under row security](bugs/cutover_fails_under_row_security.md)
- [cutover_grant_fires_event_trigger](bugs/cutover_grant_fires_event_trigger.md)
- [A cutover ignores large objects that were created after the start](bugs/cutover_ignores_new_large_objects.md)
- [cutover_keeps_time_zone_of_start](bugs/cutover_keeps_time_zone_of_start.md)
- [A cutover misses a write after its last marker](bugs/cutover_misses_late_source_write.md)
- [cutover_misses_write_after_last_check](bugs/cutover_misses_write_after_last_check.md)
- [A cutover refreshes materialized views in UTC](bugs/cutover_refreshes_views_in_utc.md)
- [cutover_refuses_values_of_older_server](bugs/cutover_refuses_values_of_older_server.md)
- [cutover_refuses_xml_beside_generated_column](bugs/cutover_refuses_xml_beside_generated_column.md)
- [cutover_repair_exceeds_log_budget](bugs/cutover_repair_exceeds_log_budget.md)
- [cutover_revokes_column_privileges](bugs/cutover_revokes_column_privileges.md)
- [Rows after a duplicate key made a sequence cycle](bugs/cycle_follows_duplicate.md)
- [A damaged version field in a checkpoint kept the cluster from starting](bugs/damaged_checkpoint_header.md)
- [A damaged old manifest stopped garbage collection for good](bugs/damaged_delta_stops_collection.md)
- [One damaged file stopped the tiering of every table](bugs/damaged_file_stops_watermark.md)
- [damaged_first_log_node_leads_alone](bugs/damaged_first_log_node_leads_alone.md)
- [Damaged files were copied under a new checksum](bugs/damaged_pack_copy.md)
- [A damaged checkpoint of an old pin made `waterline restore` fail](bugs/damaged_pin_blocks_restore.md)
- [damaged_pin_refuses_large_commit](bugs/damaged_pin_refuses_large_commit.md)
- [A damaged pin stopped all garbage collection](bugs/damaged_pin_stops_collection.md)
- [A flipped bit in a transaction's temporary file was committed](bugs/damaged_spill_file_commits.md)
- [Every user of the machine could read the nodes' data](bugs/data_files_are_world_readable.md)
- [Changes of one database on two nodes did not wait for each other](bugs/database_creation_skips_renaming_node.md)
- [DROP DATABASE beside an uncommitted DROP OWNED rebuilt a node](bugs/database_drop_beside_drop_owned_restarts_node.md)
- [A database's locale stopped the nodes that lacked it](bugs/database_locale_stops_other_nodes.md)
- [ALTER DATABASE SET deadlocked with GRANT](bugs/database_setting_deadlocks_with_grant.md)
- [database_setting_stops_node_start](bugs/database_setting_stops_node_start.md)
- [ddl_behind_waiter_aborts_restarted_node](bugs/ddl_behind_waiter_aborts_restarted_node.md)
- [The commit of DDL outlasted an outage of the log](bugs/ddl_commit_outlasts_log_timeout.md)
- [DDL on one relation deadlocked across nodes](bugs/ddl_cross_node_deadlock.md)
- [A transaction's own DDL broke its snapshot](bugs/ddl_in_repeatable_read.md)
- [The DDL of a node that died during its commit arrived late](bugs/ddl_of_dead_node_is_late.md)
- [DDL on the cluster views broke `pg_dump` on nodes of the previous release](bugs/ddl_on_cluster_views_breaks_old_nodes.md)
- [DDL outlasted `statement_timeout` while the page servers were down](bugs/ddl_outlasts_statement_timeout.md)
- [ddl_starves_index_build_cleanup](bugs/ddl_starves_index_build_cleanup.md)
- [A node terminated the session that ran DDL](bugs/ddl_terminates_its_own_session.md)
- [deadlock_after_adding_page_server](bugs/deadlock_after_adding_page_server.md)
- [deadlock_outlasts_page_server_partition](bugs/deadlock_outlasts_page_server_partition.md)
- [debug_notices_reach_other_session](bugs/debug_notices_reach_other_session.md)
- [dedicated_cancel_precedes_catalog_check](bugs/dedicated_cancel_precedes_catalog_check.md)
- [dedicated_listener_stalls_after_flush](bugs/dedicated_listener_stalls_after_flush.md)
- [dedicated_refusal_ends_at_full_window](bugs/dedicated_refusal_ends_at_full_window.md)
- [default_update_crashes_node](bugs/default_update_crashes_node.md)
- [INSERTs of one row deadlocked under a deferrable unique constraint](bugs/deferrable_insert_false_deadlock.md)
- [ADD UNIQUE USING INDEX ... DEFERRABLE corrupted the index](bugs/deferrable_using_index.md)
- [A deferred unique constraint waited at the write](bugs/deferred_unique_waits_early.md)
- [delayed_write_is_refused](bugs/delayed_write_is_refused.md)
- [denied_tagging_stops_tiering](bugs/denied_tagging_stops_tiering.md)
- [Analytics included a partition whose detach was pending](bugs/detach_pending.md)
- [detached_block_drops_completed_portal](bugs/detached_block_drops_completed_portal.md)
- [detached_block_loses_statistics](bugs/detached_block_loses_statistics.md)
- [Three differences from PostgreSQL that are no defects](bugs/differences_without_a_defect.md)
- [`log add` failed for a distant node under load](bugs/distant_log_node_cannot_be_added.md)
- [ON CONFLICT DO NOTHING inside WITH locked the existing row](bugs/do_nothing_in_cte_locks_row.md)
- [double_slash_key_stops_iceberg_collection](bugs/double_slash_key_stops_iceberg_collection.md)
- [drain_cuts_pipeline](bugs/drain_cuts_pipeline.md)
- [DROP ignored the temporary objects of other nodes](bugs/drop_breaks_remote_temporary_objects.md)
- [DROP DATABASE stalled a node with a waiter for a row](bugs/drop_database_barrier.md)
- [Drops ignored their transaction's pending changes of remote temporary objects](bugs/drop_misjudges_remote_temporary_objects.md)
- [A DROP missed another node's uncommitted default](bugs/drop_misses_uncommitted_default.md)
- [DROP OWNED misjudges the dependents of another node's temporary objects](bugs/drop_owned_checks_dependents_at_commit.md)
- [DROP OWNED keeps a delegated grant on another node's temporary table](bugs/drop_owned_keeps_delegated_grant.md)
- [DROP OWNED dropped a temporary table that was created after it](bugs/drop_owned_removes_later_temporary_table.md)
- [DROP OWNED selects the wrong grantor on another node's temporary table](bugs/drop_owned_selects_wrong_grantor.md)
- [DROP OWNED waits for a remote temporary table](bugs/drop_owned_waits_for_temporary_table.md)
- [Three kinds of drop ignored the temporary objects of other nodes](bugs/drop_passes_remote_temporary_objects.md)
- [DROP EXTENSION waterline made all tables unreadable](bugs/dropped_extension_makes_tables_unreadable.md)
- [dropped_login_role_stops_sessions](bugs/dropped_login_role_stops_sessions.md)
- [A dropped role remains the owner or a grantee of another node's temporary table](bugs/dropped_role_keeps_temporary_objects.md)
- [No node started after template0 was dropped](bugs/dropped_template_stops_node_start.md)
- [DuckDB 1.5.5 aborts when it cannot read a manifest](bugs/duckdb_aborts_on_unreadable_manifest.md)
- [A DuckDB cursor lost the printed settings](bugs/duckdb_cursor_loses_settings.md)
- [DuckDB's settings failed in a database file](bugs/duckdb_file_database_rejects_settings.md)
- [duckdb_top_rows_skip_tied_files](bugs/duckdb_top_rows_skip_tied_files.md)
- [A dump had half of a transaction that ran DDL](bugs/dump_misses_new_partition.md)
- [Every dump had a REVOKE on an internal function](bugs/dump_revokes_internal_function.md)
- [dump_runs_index_function_as_superuser](bugs/dump_runs_index_function_as_superuser.md)
- [DISTINCT above a join returned each group many times](bugs/duplicate_groups_after_join.md)
- [duplicate_ignores_updater](bugs/duplicate_ignores_updater.md)
- [dynamic_trigger_ends_refused_session](bugs/dynamic_trigger_ends_refused_session.md)
- [An early refill exhausts a sequence, or restarts its cycle, while values remain](bugs/early_refill_skips_sequence_values.md)
- [emptied_promoted_standby_is_healthy](bugs/emptied_promoted_standby_is_healthy.md)
- [emptied_table_stalls_migration](bugs/emptied_table_stalls_migration.md)
- [`status` listed no problem for a bucket that had lost its objects](bugs/empty_bucket_is_healthy.md)
- [Ending the history reported erased rows as deleted while files held them](bugs/end_of_history_misses_holders.md)
- [ended_claims_block_other_nodes](bugs/ended_claims_block_other_nodes.md)
- [ended_scans_retain_disk_budget](bugs/ended_scans_retain_disk_budget.md)
- [ended_speculation_overflows_row_queue](bugs/ended_speculation_overflows_row_queue.md)
- [The engines' defaults changed reports](bugs/engine_defaults_change_reports.md)
- [Engines round cents differently](bugs/engines_round_cents_differently.md)
- [Enum comparisons reported data loss after a built-in database was dropped](bugs/enum_after_dropping_builtin_database.md)
- [Equal constants merged two grouping keys](bugs/equal_constants_merge_grouping_keys.md)
- [equal_keys_in_same_sets_are_refused](bugs/equal_keys_in_same_sets_are_refused.md)
- [escalated_advisory_lock_stays](bugs/escalated_advisory_lock_stays.md)
- [escalated_lock_blocks_other_rows](bugs/escalated_lock_blocks_other_rows.md)
- [escalated_wait_hits_new_row](bugs/escalated_wait_hits_new_row.md)
- [escape_sequence_hides_refused_set](bugs/escape_sequence_hides_refused_set.md)
- [event_trigger_lock_trusts_table_owner](bugs/event_trigger_lock_trusts_table_owner.md)
- [An event trigger read an index before its rebuild](bugs/event_trigger_reads_outdated_index.md)
- [An upsert in an event trigger never ended](bugs/event_trigger_upsert_never_ends.md)
- [execute_fails_after_rewrite](bugs/execute_fails_after_rewrite.md)
- [exit_on_error_crosses_sessions](bugs/exit_on_error_crosses_sessions.md)
- [exit_on_error_makes_ddl_skip_node](bugs/exit_on_error_makes_ddl_skip_node.md)
- [expired_wait_loses_queue_position](bugs/expired_wait_loses_queue_position.md)
- [explain_execute_into_temporary_fails](bugs/explain_execute_into_temporary_fails.md)
- [expression_reads_after_wait](bugs/expression_reads_after_wait.md)
- [A failing ANALYZE stopped the purge of statistics](bugs/failed_analyze_stops_statistics_purge.md)
- [failed_blocks_stall_flash_sale](bugs/failed_blocks_stall_flash_sale.md)
- [A refused DROP DATABASE restarted its node](bugs/failed_drop_database_restarts_node.md)
- [failed_execute_hides_refused_set](bugs/failed_execute_hides_refused_set.md)
- [failed_first_read_is_repeated](bugs/failed_first_read_is_repeated.md)
- [failed_first_statement_fixes_no_snapshot](bugs/failed_first_statement_fixes_no_snapshot.md)
- [failed_get_changes_consumes_slot](bugs/failed_get_changes_consumes_slot.md)
- [failing_transcoder_stays_active](bugs/failing_transcoder_stays_active.md)
- [feed_files_exceed_disk_budget](bugs/feed_files_exceed_disk_budget.md)
- [feed_names_objects_from_current_catalog](bugs/feed_names_objects_from_current_catalog.md)
- [feed_serves_replaced_entries](bugs/feed_serves_replaced_entries.md)
- [A fenced cluster deleted a position that the restored one had pinned](bugs/fenced_cluster_collects.md)
- [A fenced cluster acknowledged writes and answered without them](bugs/fenced_cluster_reads.md)
- [fenced_session_reads_locked_row](bugs/fenced_session_reads_locked_row.md)
- [fetch_hides_refused_set](bugs/fetch_hides_refused_set.md)
- [A low max_worker_processes stopped a compute node](bugs/few_worker_processes_stop_node.md)
- [Filters failed after a `numeric` was widened](bugs/filter_after_widening_numeric.md)
- [filtered_transaction_times_out_subscriber](bugs/filtered_transaction_times_out_subscriber.md)
- [A trigger's `ctid <> NEW.ctid` deleted the new row](bugs/first_ctid_use_differs.md)
- [A new cluster moved a third of its shards just after it was ready](bugs/first_owner_changes_after_start.md)
- [first_read_follows_wait](bugs/first_read_follows_wait.md)
- [first_snapshot_follows_ddl](bugs/first_snapshot_follows_ddl.md)
- [A fold was written to a copy of the bucket and published in the original](bugs/fold_lands_in_bucket_copy.md)
- [A backlog with random keys exhausted the transcoder's memory](bugs/fold_of_batches_exceeds_memory.md)
- [fold_of_wide_tables_exceeds_memory_budget](bugs/fold_of_wide_tables_exceeds_memory_budget.md)
- [A folded GREATEST crossed sessions](bugs/folded_greatest_crosses_sessions.md)
- [forced_drop_skips_signal_privilege](bugs/forced_drop_skips_signal_privilege.md)
- [foreign_key_locks_ahead](bugs/foreign_key_locks_ahead.md)
- [A foreign key was validated through an outdated index](bugs/foreign_key_reads_outdated_index.md)
- [Foreign keys fired in the order of their nodes](bugs/foreign_keys_fire_in_node_order.md)
- [The values of a dropped primary key outlasted a purge](bugs/former_key_stays_after_purge.md)
- [former_key_survives_background_purge](bugs/former_key_survives_background_purge.md)
- [A full disk for messages ended the supervisor and its nodes](bugs/full_message_disk_ends_node.md)
- [A metadata service could not start on a full built-in store](bugs/full_store_blocks_metadata_start.md)
- [A restore in place failed on a full built-in store](bugs/full_store_blocks_restore.md)
- [A full store never collected its garbage](bugs/full_store_never_collects.md)
- [function_call_overflows_row_queue](bugs/function_call_overflows_row_queue.md)
- [function_hides_refused_set](bugs/function_hides_refused_set.md)
- [Functions acted on one node's own WAL](bugs/function_of_private_wal_is_refused.md)
- [function_plan_trusts_concurrent_index](bugs/function_plan_trusts_concurrent_index.md)
- [gateway_reads_are_not_counted](bugs/gateway_reads_are_not_counted.md)
- [generic_plan_checks_domain_array_early](bugs/generic_plan_checks_domain_array_early.md)
- [generic_plan_omits_errors](bugs/generic_plan_omits_errors.md)
- [generic_plan_omits_indirect_errors](bugs/generic_plan_omits_indirect_errors.md)
- [generic_plan_skips_stable_call](bugs/generic_plan_skips_stable_call.md)
- [pg_stat_statements stored the literals of a cached statement](bugs/generic_plan_stores_literals.md)
- [gin_search_reads_at_speculative_position](bugs/gin_search_reads_at_speculative_position.md)
- [Grouping sets merged equivalent keys](bugs/grouping_sets_merge_equivalent_keys.md)
- [Grouping and sort keys were dropped above a join with a grouped subquery](bugs/groups_after_join_with_aggregate.md)
- [A hand-over failed the advisory locks of a session that had lost none](bugs/hand_over_breaks_advisory_session.md)
- [hand_over_fails_waiting_insert](bugs/hand_over_fails_waiting_insert.md)
- [hand_over_loses_increment](bugs/hand_over_loses_increment.md)
- [hand_over_repeats_waiter](bugs/hand_over_repeats_waiter.md)
- [handed_over_node_is_no_successor](bugs/handed_over_node_is_no_successor.md)
- [handler_fails_committed_call](bugs/handler_fails_committed_call.md)
- [A short read of a resident table failed in an outage of the object store](bugs/hot_range_read_in_outage.md)
- [Writers of two nodes that queue for one row starve a third node's DDL](bugs/hot_row_on_two_nodes_starves_ddl.md)
- [A hot row's queue stalled after an eviction](bugs/hot_row_stalls_after_eviction.md)
- [Transactions that queue for one row starve a concurrent index build](bugs/hot_row_starves_concurrent_build.md)
- [Transactions that queued for one row starved the DDL of another node](bugs/hot_row_writers_starve_ddl.md)
- [A scan of a large hot table failed in an outage of the object store](bugs/hot_rows_fail_in_store_outage.md)
- [Iceberg engines order enums and collated text by bytes](bugs/iceberg_order_of_enums_and_collations.md)
- [identical_retry_ends_session](bugs/identical_retry_ends_session.md)
- [COPY with an identity column refused tableoid in its condition](bugs/identity_copy_refuses_tableoid.md)
- [idle_session_stays_in_stream](bugs/idle_session_stays_in_stream.md)
- [idle_transcoder_keeps_purged_keys](bugs/idle_transcoder_keeps_purged_keys.md)
- [A function saw a commit that happened during its statement's wait for a row](bugs/immutable_function_reads_after_row_wait.md)
- [implicit_enum_cast_changes_comparison](bugs/implicit_enum_cast_changes_comparison.md)
- [nextval was out of order under an implicit lock](bugs/implicit_lock_keeps_sequence_range.md)
- [Any role could read the past through an edited snapshot identifier](bugs/imported_snapshot_reads_past.md)
- [increment_as_mutex_deadlocks](bugs/increment_as_mutex_deadlocks.md)
- [increment_convoy](bugs/increment_convoy.md)
- [`nextval` and `clock_timestamp` fell beside an increment](bugs/increment_regresses_version.md)
- [increment_waits_for_mark_without_lock](bugs/increment_waits_for_mark_without_lock.md)
- [A change of a row type by a cascade deadlocked with a writer](bugs/indirect_type_change_deadlocks.md)
- [information_schema_write_is_lost](bugs/information_schema_write_is_lost.md)
- [inlined_literal_skips_domain_check](bugs/inlined_literal_skips_domain_check.md)
- [Inserts with sequence values failed in an outage after an eviction](bugs/insert_after_eviction_in_outage.md)
- [insert_check_holds_table_lock](bugs/insert_check_holds_table_lock.md)
- [INSERT ignored `lock_timeout`](bugs/insert_ignores_lock_timeout.md)
- [insert_refuses_nextval_in_set_function](bugs/insert_refuses_nextval_in_set_function.md)
- [An INSERT in a function waited under its caller's `lock_timeout`](bugs/insert_uses_lock_timeout_of_caller.md)
- [An intermediate authority cut the compute nodes apart](bugs/intermediate_authority_skips_nodes.md)
- [An interrupted and repeated copy claimed positions that it did not have](bugs/interrupted_copy_claims_history.md)
- [interrupted_load_blocks_purge](bugs/interrupted_load_blocks_purge.md)
- [interrupted_load_prevents_transfer](bugs/interrupted_load_prevents_transfer.md)
- [invalid_file_keeps_revoked_token](bugs/invalid_file_keeps_revoked_token.md)
- [invalid_file_misjudges_tokens](bugs/invalid_file_misjudges_tokens.md)
- [invalid_file_revives_old_credentials](bugs/invalid_file_revives_old_credentials.md)
- [A node that was cut off from the log kept `/health` at 200](bugs/isolated_node_is_healthy.md)
- [joined_exists_is_quadratic](bugs/joined_exists_is_quadratic.md)
- [The operators of json skipped invalid escapes](bugs/json_operators_skip_invalid_escapes.md)
- [A foreign key check failed with 40001 after a wait](bugs/key_share_fails_after_wait.md)
- [key_update_false_deadlock](bugs/key_update_false_deadlock.md)
- [One DELETE in a keyless table stalls a migration](bugs/keyless_delete_stalls_migration.md)
- [A killed load committed a part of a task](bugs/killed_load_commits_partial_task.md)
- [`lag` with a default returned NULL](bugs/lag_default_with_ties.md)
- [large_commit_in_outage_is_unreadable](bugs/large_commit_in_outage_is_unreadable.md)
- [large_commit_in_outage_stops_reads](bugs/large_commit_in_outage_stops_reads.md)
- [A large default exhausted the memory of writers](bugs/large_default_exhausts_memory.md)
- [Large defaults on many partitions kept a cluster from starting](bugs/large_defaults_exceed_control_state.md)
- [large_plans](bugs/large_plans.md)
- [A very large row exceeds `memory_budget` (reduced, still open)](bugs/large_row_exceeds_memory_budget.md)
- [large_row_on_full_followers](bugs/large_row_on_full_followers.md)
- [lastval ignored an added identity column](bugs/lastval_misses_added_identity.md)
- [late_fold_refuses_writes](bugs/late_fold_refuses_writes.md)
- [late_lock_request_leaks_row_lock](bugs/late_lock_request_leaks_row_lock.md)
- [A late copy of `pin release` deleted the next pin of that name](bugs/late_pin_release_drops_new_pin.md)
- [late_release_frees_relocked_row](bugs/late_release_frees_relocked_row.md)
- [later_handler_catches_insert_timeout](bugs/later_handler_catches_insert_timeout.md)
- [later_rollback_forgets_refused_set](bugs/later_rollback_forgets_refused_set.md)
- [later_row_error_reported](bugs/later_row_error_reported.md)
- [lateral_join_misses_earlier_item](bugs/lateral_join_misses_earlier_item.md)
- [A failover restarted the retry timeout](bugs/layout_change_restarts_retry_timeout.md)
- [library_parameter_crashes_node](bugs/library_parameter_crashes_node.md)
- [A backslash in a LIKE pattern escapes nothing](bugs/like_lacks_default_escape.md)
- [limited_login_fails_forced_drop](bugs/limited_login_fails_forced_drop.md)
- [listing_error_shortens_restore](bugs/listing_error_shortens_restore.md)
- [load_defaults_partitioned_range_index](bugs/load_defaults_partitioned_range_index.md)
- [A load drops the months of an interval](bugs/load_drops_interval_months.md)
- [load_drops_pandas_range_index](bugs/load_drops_pandas_range_index.md)
- [A load fails on categorical columns](bugs/load_fails_on_categorical_columns.md)
- [A load lets a table's owner become a superuser](bugs/load_gives_owner_superuser.md)
- [load_ignores_forced_row_security](bugs/load_ignores_forced_row_security.md)
- [A load ignores Hive-style directories](bugs/load_ignores_hive_directories.md)
- [A load ignores page checksums](bugs/load_ignores_page_checksums.md)
- [A load merges Parquet rows with zero bytes](bugs/load_merges_rows_with_zero_bytes.md)
- [load_omits_custom_timeout_setting](bugs/load_omits_custom_timeout_setting.md)
- [A load overrides the search path](bugs/load_overrides_search_path.md)
- [A load refuses a footer with a vendor's field](bugs/load_refuses_footer_with_vendor_field.md)
- [load_refuses_forced_row_security](bugs/load_refuses_forced_row_security.md)
- [A load stores an encoded header as a row](bugs/load_stores_encoded_header_as_row.md)
- [A load stores fixed-length values in hexadecimal](bugs/load_stores_fixed_binary_as_hex.md)
- [load_unescapes_hive_bytes](bugs/load_unescapes_hive_bytes.md)
- [A load uses the time zone of the file's writer](bugs/load_uses_time_zone_of_writer.md)
- [A load wraps INT96 timestamps](bugs/load_wraps_int96_timestamps.md)
- [A node's queue of advisory locks is not reordered](bugs/local_lock_queue_causes_deadlock.md)
- [A migration does not recognize a source's localized errors](bugs/localized_source_error_stalls_migration.md)
- [A lock holder deadlocked with the DDL of another node that waited for it](bugs/lock_holder_deadlocks_across_nodes.md)
- [lock_holder_waits_for_paused_workers](bugs/lock_holder_waits_for_paused_workers.md)
- [A statement that locks two tables restarted without end](bugs/lock_of_two_tables_never_ends.md)
- [lock_only_commits_fill_log](bugs/lock_only_commits_fill_log.md)
- [LOCK TABLE succeeded outside a transaction block](bugs/lock_outside_transaction_succeeds.md)
- [A lock wait failed in a rolling restart](bugs/lock_wait_fails_in_rolling_restart.md)
- [CREATE TABLE AS ignored waterline.read_lsn for a locked table](bugs/locked_table_ignores_read_lsn.md)
- [A log disk from before a restore by a0916a8 overwrote the upgraded log](bugs/log_disk_from_before_old_restore.md)
- [A log disk from before a restore overwrote the restored log](bugs/log_disk_from_before_restore.md)
- [A log disk of the source of an earlier build's copy overwrote the upgraded log](bugs/log_disk_from_source_of_old_copy.md)
- [A log node's files exceeded `disk_budget`](bugs/log_segments_exceed_disk_budget.md)
- [logged_commit_reports_cancel](bugs/logged_commit_reports_cancel.md)
- [logical_message_position_is_inexact](bugs/logical_message_position_is_inexact.md)
- [A login trigger did not fire on another node](bugs/login_trigger_flag.md)
- [login_trigger_lacks_client_address](bugs/login_trigger_lacks_client_address.md)
- [A login trigger's application_name was not reported](bugs/login_trigger_name_is_not_reported.md)
- [login_with_custom_parameter_starts_backend](bugs/login_with_custom_parameter_starts_backend.md)
- [long_sum_exceeds_stack_depth](bugs/long_sum_exceeds_stack_depth.md)
- [lookahead_misses_constraint_effects](bugs/lookahead_misses_constraint_effects.md)
- [lookahead_repeats_skip_locked_row](bugs/lookahead_repeats_skip_locked_row.md)
- [lookahead_runs_domain_check_early](bugs/lookahead_runs_domain_check_early.md)
- [lookahead_runs_skip_locked_query_early](bugs/lookahead_runs_skip_locked_query_early.md)
- [A session was not told that it had lost an advisory lock](bugs/lost_advisory_lock_is_silent.md)
- [An advisory lock outlasted its unlock](bugs/lost_advisory_unlock.md)
- [The built-in store recomputed checksums from damaged bytes](bugs/lost_checksum_file_blesses_damage.md)
- [lost_lock_answers_from_cache](bugs/lost_lock_answers_from_cache.md)
- [A snapshot that is lost between two tasks fails a migration](bugs/lost_snapshot_between_tasks_fails_migration.md)
- [many_backends_exceed_memory_budget](bugs/many_backends_exceed_memory_budget.md)
- [The 257th holder of another node's table locks was not registered](bugs/many_table_locks_hide_deadlock.md)
- [many_wide_partitions_exceed_memory_budget](bugs/many_wide_partitions_exceed_memory_budget.md)
- [A materialized view blocked freezing](bugs/materialized_view_blocks_freezing.md)
- [A merge with over 4 million concurrent deletes was abandoned](bugs/merge_abandoned_for_deletes.md)
- [merge_swallows_subquery_error](bugs/merge_swallows_subquery_error.md)
- [One start of the metadata service with a copy of the bucket stopped tiering](bugs/metadata_on_bucket_copy_stops_tiering.md)
- [A cutover succeeds although the target lacks changes of the source](bugs/migration-misses-changes.md)
- [A migration passes streamed values through casts](bugs/migration_applies_values_through_casts.md)
- [A migration changes amounts of `money`](bugs/migration_changes_money_scale.md)
- [migration_copies_library_settings](bugs/migration_copies_library_settings.md)
- [migration_copies_operator_time_zone](bugs/migration_copies_operator_time_zone.md)
- [A migration gives the target LC_CTYPE C](bugs/migration_drops_character_classification.md)
- [migration_drops_database_rules](bugs/migration_drops_database_rules.md)
- [migration_drops_xml_declaration](bugs/migration_drops_xml_declaration.md)
- [A migration computes index keys and generated columns in UTC](bugs/migration_evaluates_expressions_in_utc.md)
- [A migration fails after a rotation of `cluster_secret`](bugs/migration_fails_after_secret_rotation.md)
- [A migration fails on hash partitions by an enum](bugs/migration_fails_on_enum_hash_partitions.md)
- [migration_fails_on_generated_byte_prefix](bugs/migration_fails_on_generated_byte_prefix.md)
- [migration_fails_on_stable_partition_check](bugs/migration_fails_on_stable_partition_check.md)
- [migration_fails_without_owner_execute](bugs/migration_fails_without_owner_execute.md)
- [migration_folds_source_index_as_superuser](bugs/migration_folds_source_index_as_superuser.md)
- [A migration runs owners' functions as the superuser](bugs/migration_gives_owner_superuser.md)
- [migration_ignores_custom_settings](bugs/migration_ignores_custom_settings.md)
- [migration_ignores_forced_row_security](bugs/migration_ignores_forced_row_security.md)
- [migration_ignores_server_search_path](bugs/migration_ignores_server_search_path.md)
- [migration_keeps_stems_of_older_server](bugs/migration_keeps_stems_of_older_server.md)
- [A migration compares keys differently from their index](bugs/migration_key_condition_differs_from_index.md)
- [A migration publishes its own tables, and invalidates a partition's check](bugs/migration_known_differences.md)
- [migration_logs_secret_settings](bugs/migration_logs_secret_settings.md)
- [migration_misses_exchanged_tables](bugs/migration_misses_exchanged_tables.md)
- [migration_misses_replaced_attribute](bugs/migration_misses_replaced_attribute.md)
- [migration_prefers_owner_search_path](bugs/migration_prefers_owner_search_path.md)
- [migration_recomputes_referenced_generated_column](bugs/migration_recomputes_referenced_generated_column.md)
- [migration_recomputes_stateful_search_values](bugs/migration_recomputes_stateful_search_values.md)
- [A migration refuses a source with a newer minor version](bugs/migration_refuses_patched_source.md)
- [A migration rejects a compute certificate for a public host name](bugs/migration_rejects_public_host_name.md)
- [A migration's report executes the contents of a string](bugs/migration_report_executes_string_contents.md)
- [migration_report_misses_nested_privilege](bugs/migration_report_misses_nested_privilege.md)
- [migration_report_misses_partition_key_function](bugs/migration_report_misses_partition_key_function.md)
- [A migration's DDL runs owners' functions as the superuser](bugs/migration_restores_schema_as_superuser.md)
- [A migration resumes a copy in another snapshot](bugs/migration_resumes_copy_in_other_snapshot.md)
- [A migration exchanges the fields of a stored row type](bugs/migration_swaps_fields_of_row_type.md)
- [A migration's target shows parts of transactions](bugs/migration_target_shows_partial_transaction.md)
- [A young cluster refolded into a mistyped prefix](bugs/mistyped_prefix.md)
- [The guide's check for moving out passes during the first copy](bugs/move_out_check_passes_during_copy.md)
- [DDL missed the old process of a moved compute node](bugs/moved_compute_node_misses_changes.md)
- [A node at a new address caused an outage](bugs/moved_node.md)
- [The catalog refused a table with a partition from another table](bugs/moved_partition_refused.md)
- [A history position vended credentials for dropped storage that had left the grant](bugs/moved_table_is_granted_after_drop.md)
- [A history position vended credentials for a table that had left the grant](bugs/moved_table_stays_granted.md)
- [Calls with one window saw peers in different orders](bugs/moving_average_with_ties.md)
- [A moving sum exceeded the memory budget](bugs/moving_sum_exceeds_memory_budget.md)
- [A deeply nested jsonb value could not be read](bugs/nested_jsonb_is_unreadable.md)
- [Nested money depended on lc_monetary](bugs/nested_money_depends_on_locale.md)
- [A nested rule's action read after a wait](bugs/nested_rule_action_follows_wait.md)
- [Nested xml lost its declaration](bugs/nested_xml_loses_declaration.md)
- [new_session_uses_plans_from_before_ddl](bugs/new_session_uses_plans_from_before_ddl.md)
- [next_wait_is_listed_early](bugs/next_wait_is_listed_early.md)
- [nextval_after_default_skips_privilege](bugs/nextval_after_default_skips_privilege.md)
- [nextval_after_duplicate](bugs/nextval_after_duplicate.md)
- [nextval_returns_null_in_insert_input](bugs/nextval_returns_null_in_insert_input.md)
- [A compute node could not start after the last DROP](bugs/node_cannot_start_with_emptied_catalog.md)
- [node_exits_after_backend_crash](bugs/node_exits_after_backend_crash.md)
- [nodes_share_data_directory](bugs/nodes_share_data_directory.md)
- [Commands failed with a non-ASCII cluster secret](bugs/non_ascii_cluster_secret.md)
- [A token with a non-ASCII character failed authentication](bugs/non_ascii_token.md)
- [non_utf8_file_keeps_revoked_token](bugs/non_utf8_file_keeps_revoked_token.md)
- [A function sent notices after a duplicate key](bugs/notice_after_duplicate.md)
- [notice_after_login_blocks_later_logins](bugs/notice_after_login_blocks_later_logins.md)
- [notification_sender_id_collides](bugs/notification_sender_id_collides.md)
- [notify_after_table_lock_stops_listeners](bugs/notify_after_table_lock_stops_listeners.md)
- [LOCK TABLE NOWAIT failed after the holder's COMMIT](bugs/nowait_after_commit.md)
- [nowait_sees_released_lock](bugs/nowait_sees_released_lock.md)
- [An offloaded call with a named argument failed](bugs/offload_fails_on_named_arguments.md)
- [A failure of the query server revealed values of hidden rows](bugs/offload_failure_reveals_hidden_rows.md)
- [Offloading ignored timezone_abbreviations](bugs/offload_ignores_timezone_abbreviations.md)
- [Unused expressions changed the outcome of an offloaded query](bugs/offload_mishandles_unused_expressions.md)
- [An offloaded statement took no row locks](bugs/offload_omits_row_locks.md)
- [An offloaded query read tables without privileges](bugs/offload_skips_privileges.md)
- [Offloaded queries used other time zone rules](bugs/offload_uses_other_time_zone_rules.md)
- [Reports waited for a query server without page servers](bugs/offload_waits_for_partitioned_server.md)
- [An offloaded SELECT DISTINCT returned duplicates](bugs/offloaded_distinct_returns_duplicates.md)
- [An offloaded EXISTS dropped an aggregate of the outer query](bugs/offloaded_exists_drops_outer_aggregate.md)
- [An offloaded EXISTS was quadratic](bugs/offloaded_exists_is_quadratic.md)
- [offloaded_float_sum_differs_from_itself](bugs/offloaded_float_sum_differs_from_itself.md)
- [An offloaded CREATE TABLE AS failed if its local plan was parallel](bugs/offloaded_parallel_create_table_as_fails.md)
- [Offloaded range joins took quadratic time](bugs/offloaded_range_join_is_quadratic.md)
- [An offloaded result exceeded temp_file_limit](bugs/offloaded_result_exceeds_temp_file_limit.md)
- [to_char returned NULL for an empty quoted text](bugs/offloaded_to_char_returns_null.md)
- [Offloaded calls of one window saw peers in different orders](bugs/offloaded_window_key_splits_peers.md)
- [oids_follow_node_ranges](bugs/oids_follow_node_ranges.md)
- [Damage in the footer of an old file went unnoticed](bugs/old_files_lack_footer_checksum.md)
- [Changed primary keys never left the layers](bugs/old_key_stays_in_layers.md)
- [Objects of earlier builds had no digest](bugs/old_object_lacks_digest.md)
- [A pin of format version 1 was unreadable after VACUUM FULL or DROP](bugs/old_pin_after_rewrite.md)
- [A pin of a0916a8 kept a partition whose detach was pending](bugs/old_pin_keeps_detached_partition.md)
- [An old snapshot's plan relied on a new unique index](bugs/old_snapshot_trusts_concurrent_index.md)
- [once_full_log_node_invalidates_slot](bugs/once_full_log_node_invalidates_slot.md)
- [open_blocks_exhaust_backends](bugs/open_blocks_exhaust_backends.md)
- [open_claims](bugs/open_claims.md)
- [open_scan_reads_at_speculative_position](bugs/open_scan_reads_at_speculative_position.md)
- [An old snapshot reads a resident table from the object store](bugs/open_snapshot_reads_resident_table_cold.md)
- [A sort above a join was omitted](bugs/order_after_join_of_ordered_inputs.md)
- [A compute node that was killed during its start failed the next start](bugs/orphan_fails_compute_restart.md)
- [other_parameters_replace_refused_set](bugs/other_parameters_replace_refused_set.md)
- [Rows of another session's temporary table were published](bugs/other_sessions_temporary_rows_are_published.md)
- [outage_evicts_hot_rows](bugs/outage_evicts_hot_rows.md)
- [outer_snapshot_follows_inner](bugs/outer_snapshot_follows_inner.md)
- [A stalled restore broke its finished rerun](bugs/overlapping_copy_breaks_restore.md)
- [Two overlapping `pin create` commands with one name both succeeded](bugs/overlapping_pin_create_replaces_pin.md)
- [Overlapping transactions of another node starved DDL](bugs/overlapping_transactions_starve_ddl.md)
- [The override merged two histories](bugs/override_accepts_diverged_log.md)
- [An override at the first start after the upgrade merged two histories](bugs/override_at_upgrade_accepts_diverged_log.md)
- [override_elects_only_former_members](bugs/override_elects_only_former_members.md)
- [override_elects_replaced_log_nodes](bugs/override_elects_replaced_log_nodes.md)
- [The override accepted a log whose sequences differed from the bucket's](bugs/override_ignores_diverged_sequences.md)
- [Running nodes kept the commits that an override had dropped](bugs/override_keeps_lost_commits.md)
- [override_lets_empty_node_found_log](bugs/override_lets_empty_node_found_log.md)
- [The override missed a fold that reached the bucket after its check](bugs/override_misses_late_fold.md)
- [The override skipped a log node that had already learned the new timeline](bugs/override_skips_node_on_new_timeline.md)
- [A transaction above the free disk budget drops the resident tables](bugs/oversized_commit_evicts_resident_table.md)
- [Other nodes reported a row wait before the waiter's own node](bugs/own_node_reports_row_wait_late.md)
- [owner_name_spoofs_dump_header](bugs/owner_name_spoofs_dump_header.md)
- [owner_regains_shard](bugs/owner_regains_shard.md)
- [paced_hand_over_aborts_successors](bugs/paced_hand_over_aborts_successors.md)
- [paced_increments_starve](bugs/paced_increments_starve.md)
- [A parallel dump outlived its table locks](bugs/parallel_dump_survives_lost_locks.md)
- [A parallel plan ignored a function's waterline.read_lsn](bugs/parallel_plan_ignores_function_read_lsn.md)
- [A parameter on the left of BETWEEN had two types](bugs/parameter_in_between_has_two_types.md)
- [A parameter before IN took the type of a column](bugs/parameter_in_list_takes_column_type.md)
- [A parameter still got two types](bugs/parameter_keeps_text_type.md)
- [Each use of a string parameter got its own type](bugs/parameter_used_twice.md)
- [parent_truncates_information_schema](bugs/parent_truncates_information_schema.md)
- [A Parquet task exceeds the task size](bugs/parquet_task_exceeds_task_size.md)
- [partition_key_upsert_false_deadlock](bugs/partition_key_upsert_false_deadlock.md)
- [ANALYZE of a partitioned table conflicted across nodes](bugs/partitioned_analyze_conflicts_across_nodes.md)
- [A replaced `postgres_password` stayed valid after any ALTER ROLE](bugs/password_rotation.md)
- [A read of the past returned another attribute of a composite](bugs/past_read_composite.md)
- [A read of the past failed with 25006 on a restarted node](bugs/past_read_fails_on_restarted_node.md)
- [A read of the past included the transaction's own writes](bugs/past_read_includes_own_writes.md)
- [A read of the past pruned by a later partition bound](bugs/past_read_prunes_by_later_bound.md)
- [A read of the past showed a sequence's later reset](bugs/past_read_shows_reset_sequence.md)
- [A read of the past used a later collation or attribute name](bugs/past_read_uses_later_column_definition.md)
- [A DROP removed a column of a paused node's temporary table](bugs/paused_node_loses_temporary_column.md)
- [ALTER COLUMN TYPE drops a paused node's temporary view](bugs/paused_node_loses_temporary_view.md)
- [ALTER ignores the temporary objects of a paused node](bugs/paused_node_skips_temporary_alter_checks.md)
- [paused_slot_creator_blocks_index_build](bugs/paused_slot_creator_blocks_index_build.md)
- [With TLS, commands sent the peer password to a server that requested it in clear text](bugs/peer_password_in_clear_text.md)
- [A table lock outlasted its holder on another node](bugs/peer_session_outlives_lock_holder.md)
- [DDL that moves rows lost pending triggers and saved ctids](bugs/pending_triggers_rekey.md)
- [pg_cron_runs_on_every_node](bugs/pg_cron_runs_on_every_node.md)
- [A pin omitted the last sequence allocation](bugs/pin_misses_sequence_allocation.md)
- [pipeline_resumes_behind_hidden_setting](bugs/pipeline_resumes_behind_hidden_setting.md)
- [pipeline_runs_after_refused_set_role](bugs/pipeline_runs_after_refused_set_role.md)
- [pipeline_runs_behind_failed_role_change](bugs/pipeline_runs_behind_failed_role_change.md)
- [pipeline_runs_behind_lease_timeout](bugs/pipeline_runs_behind_lease_timeout.md)
- [pipeline_skips_catalog_lease](bugs/pipeline_skips_catalog_lease.md)
- [pipeline_stale_read](bugs/pipeline_stale_read.md)
- [Polars' sum of a `bigint` column wraps around](bugs/polars_bigint_sum_overflows.md)
- [In Polars a difference of dates is not a number of days](bugs/polars_date_difference_is_not_days.md)
- [Polars' sum of an `integer` column wrapped around](bugs/polars_integer_sum_overflows.md)
- [Polars rounds a constant to `real`](bugs/polars_rounds_real_constant.md)
- [The check of Polars' UUID comparisons missed some, and panicked](bugs/polars_uuid_check_misses_having.md)
- [Polars misses a `uuid` that a filter gives as text](bugs/polars_uuid_filter_misses_rows.md)
- [pool_starvation](bugs/pool_starvation.md)
- [A connection option `read_time=now` gave a stale answer](bugs/pooled_backend_keeps_relative_read_time.md)
- [pooling_option_hangs_dedicated_session](bugs/pooling_option_hangs_dedicated_session.md)
- [`postgres_settings` applied to a node's bootstrap script](bugs/postgres_settings_break_bootstrap.md)
- [postponed_error_drops_cte_row](bugs/postponed_error_drops_cte_row.md)
- [PyIceberg and Polars could not read a prefix with `#`](bugs/prefix_with_number_sign.md)
- [prepared_copy_reads_freed_filter](bugs/prepared_copy_reads_freed_filter.md)
- [prepared_statement_gets_old_plan](bugs/prepared_statement_gets_old_plan.md)
- [promoted_standby_refuses_damaged_log](bugs/promoted_standby_refuses_damaged_log.md)
- [A purge stopped at its timeout](bugs/purge_after_timeout.md)
- [A purge evicted a resident table](bugs/purge_evicts_resident_table.md)
- [`waterline purge` failed beside bulk inserts](bugs/purge_fails_beside_bulk_inserts.md)
- [purge_hangs_after_secret_rotation](bugs/purge_hangs_after_secret_rotation.md)
- [purge_keeps_cached_index_keys](bugs/purge_keeps_cached_index_keys.md)
- [A purge left dropped indexes and replaced tables on page servers](bugs/purge_keeps_old_storage.md)
- [purge_keeps_old_values](bugs/purge_keeps_old_values.md)
- [`purge` kept the entries of an index that writers no longer maintain](bugs/purge_keeps_unmaintained_index.md)
- [`waterline purge` could return before a replaced layer file was deleted](bugs/purge_returns_before_deletion.md)
- [purge_skips_inheritance_children](bugs/purge_skips_inheritance_children.md)
- [`purge` skipped an invalid index](bugs/purge_skips_invalid_index.md)
- [A purge skipped layers after a clock step](bugs/purge_skips_layers_after_clock_step.md)
- [purge_skips_unresponsive_page_server](bugs/purge_skips_unresponsive_page_server.md)
- [PyIceberg rounded a filter's constant to the column's type](bugs/pyiceberg_converts_filter_constant.md)
- [PyIceberg expanded a tab in a filter to spaces](bugs/pyiceberg_filter_expands_tab.md)
- [PyIceberg's filters lost or invented the old rows of an added column](bugs/pyiceberg_filter_on_added_column.md)
- [PyIceberg's NOT IN returned rows with NULL](bugs/pyiceberg_not_in_returns_nulls.md)
- [One query read at two positions](bugs/query_follows_changed_read_lsn.md)
- [query_keeps_slot_snapshot_held](bugs/query_keeps_slot_snapshot_held.md)
- [query_server_date_skips_cast](bugs/query_server_date_skips_cast.md)
- [The query server ignored user-defined casts](bugs/query_server_ignores_custom_casts.md)
- [The query server ignored a database's settings](bugs/query_server_ignores_database_settings.md)
- [query_server_ignores_integer_operator](bugs/query_server_ignores_integer_operator.md)
- [query_server_misreads_composite_null](bugs/query_server_misreads_composite_null.md)
- [query_server_negation_skips_overload](bugs/query_server_negation_skips_overload.md)
- [The query server refuses `NaN` in `numeric(p,s)`, and the last timestamps (open)](bugs/query_server_refuses_special_values.md)
- [query_server_refuses_unrelated_subquery](bugs/query_server_refuses_unrelated_subquery.md)
- [The query server applied the search path only to tables](bugs/query_server_resolves_other_names.md)
- [The query server and PostgreSQL had different time zone databases](bugs/query_server_time_zone_rules_differ.md)
- [queued_commits_exceed_memory_budget](bugs/queued_commits_exceed_memory_budget.md)
- [A lock holder deadlocked with the DDL that waited for it](bugs/queued_ddl_deadlocks_with_lock_holder.md)
- [A queued preload failed reads that needed no request](bugs/queued_preload_fails_cached_read.md)
- [queued_scans_bypass_outage_limit](bugs/queued_scans_bypass_outage_limit.md)
- [A queued UPDATE took its snapshot late](bugs/queued_update_takes_late_snapshot.md)
- [raised_error_fails_pipeline](bugs/raised_error_fails_pipeline.md)
- [A READ COMMITTED snapshot moved past its wait after a rewrite](bugs/read_committed_reads_after_rewrite.md)
- [A read at an LSN that a restore had dropped returned the restored state](bugs/read_in_lost_range_after_restore.md)
- [read_only_transaction_blocks_slot_creation](bugs/read_only_transaction_blocks_slot_creation.md)
- [Reads exceeded memory_budget](bugs/reads_exceed_memory_budget.md)
- [receiver_confirmation_hides_advanced_slot](bugs/receiver_confirmation_hides_advanced_slot.md)
- [A recheck after a lock wait read the wrong partition](bugs/recheck_prunes_wrong_partition.md)
- [A recheck read another row's correlated WITH query](bugs/recheck_reads_cte_of_other_row.md)
- [A recreated delta replaced a pin's manifest](bugs/recreated_delta_replaces_pin.md)
- [refusal_in_block_sends_internal_errors](bugs/refusal_in_block_sends_internal_errors.md)
- [refused_begin_commits_next_statement](bugs/refused_begin_commits_next_statement.md)
- [A large commit that the log refused reported a cancellation](bugs/refused_bulk_commit_reports_cancel.md)
- [refused_literal_ends_session](bugs/refused_literal_ends_session.md)
- [refused_merge_ends_session](bugs/refused_merge_ends_session.md)
- [refused_set_ends_session](bugs/refused_set_ends_session.md)
- [refused_set_role](bugs/refused_set_role.md)
- [refusing_catalog_is_healthy](bugs/refusing_catalog_is_healthy.md)
- [REINDEX CONCURRENTLY omitted its privilege check](bugs/reindex_concurrently_skips_privilege.md)
- [reindex_removes_index_from_slot_dump](bugs/reindex_removes_index_from_slot_dump.md)
- [REINDEX SCHEMA CONCURRENTLY needed too many privileges](bugs/reindex_schema_concurrently_is_denied.md)
- [REINDEX INDEX waited for the REINDEX of another index](bugs/reindex_waits_for_other_index.md)
- [reinstalled_standby_is_never_ready](bugs/reinstalled_standby_is_never_ready.md)
- [A reload during a resolver failure stopped a machine's nodes](bugs/reload_without_name_resolution_stops_nodes.md)
- [ANALYZE on another node failed REINDEX CONCURRENTLY](bugs/remote_analyze_fails_concurrent_reindex.md)
- [An interrupted lock wait crashed the other node](bugs/remote_lock_wait_crashes_node.md)
- [remote_plan_skips_new_domain_check](bugs/remote_plan_skips_new_domain_check.md)
- [remote_reindex_removes_index_from_dump](bugs/remote_reindex_removes_index_from_dump.md)
- [removed_log_node_cannot_be_added](bugs/removed_log_node_cannot_be_added.md)
- [A log node that was down during its removal reported an election](bugs/removed_log_node_reports_election.md)
- [A removed log node reported an election or an outage](bugs/removed_log_node_reports_outage.md)
- [A removed metadata service kept the active role](bugs/removed_metadata_service_stops_tiering.md)
- [removed_node_keeps_lease](bugs/removed_node_keeps_lease.md)
- [removed_temporary_table_keeps_budget](bugs/removed_temporary_table_keeps_budget.md)
- [RENAME VALUE fails under an open cursor (open)](bugs/rename_value_under_cursor.md)
- [A new name at an old address made all DDL fail](bugs/renamed_compute_node.md)
- [REPEATABLE READ skipped a deleted row](bugs/repeatable_read_misses_delete.md)
- [repeated_query_runs_after_refused_set_role](bugs/repeated_query_runs_after_refused_set_role.md)
- [repeated_report_needs_page_servers](bugs/repeated_report_needs_page_servers.md)
- [A second backup into one bucket reported success and copied nothing](bugs/repeated_restore_is_stale.md)
- [A repeated `restore --log-node` gave the log nodes two cluster ids](bugs/repeated_restore_splits_log.md)
- [repeated_waiter_deletes_new_row](bugs/repeated_waiter_deletes_new_row.md)
- [A log node could not be added while another was lost](bugs/replace_lost_log_node.md)
- [A restore in place lost acknowledged commits](bugs/replaced_cluster_acknowledges_commits.md)
- [A cluster that was paused during a restore acknowledged commits when it resumed](bugs/replaced_cluster_resumes_and_commits.md)
- [A cluster that was paused during a restore answered queries when it resumed](bugs/replaced_cluster_resumes_and_reads.md)
- [A replaced function lost its dependency lock](bugs/replaced_function_loses_dependency_lock.md)
- [A process lost the log after all of its nodes were replaced](bugs/replaced_log_nodes_are_not_found.md)
- [A replaced log that started slowly acknowledged commits](bugs/replaced_log_starts_slowly_and_commits.md)
- [An orphan row committed despite its foreign key](bugs/replaced_row_skips_foreign_key.md)
- [replacement_fails_after_commit](bugs/replacement_fails_after_commit.md)
- [replication_login_needs_no_privilege](bugs/replication_login_needs_no_privilege.md)
- [report_keeps_slot_in_query_server_queue](bugs/report_keeps_slot_in_query_server_queue.md)
- [report_refuses_check_of_other_table](bugs/report_refuses_check_of_other_table.md)
- [report_skips_unpublished_generated_column](bugs/report_skips_unpublished_generated_column.md)
- [rerun_restarts_statement_timeout](bugs/rerun_restarts_statement_timeout.md)
- [reset_all_ends_expression_role](bugs/reset_all_ends_expression_role.md)
- [A metadata service that started with a fast clock ended leases early](bugs/restart_after_clock_step_expires_lease.md)
- [restart_during_removal_needs_removed_member](bugs/restart_during_removal_needs_removed_member.md)
- [A page server panicked when it restarted from the manifest](bugs/restart_from_manifest_panics.md)
- [A node that restarted in an outage of the object store served nothing](bugs/restart_in_store_outage.md)
- [restart_position_makes_debezium_skip_changes](bugs/restart_position_makes_debezium_skip_changes.md)
- [restart_waits_for_removed_member](bugs/restart_waits_for_removed_member.md)
- [Restarted DDL repeated its triggers](bugs/restarted_ddl_repeats_triggers.md)
- [A restarted node wrote past a SHARE lock](bugs/restarted_node_ignores_share_lock.md)
- [A restore of the last watermark completed an interrupted restore of an earlier position](bugs/restore_completes_an_earlier_position.md)
- [One restore became two logs with one cluster id](bugs/restore_forks_log.md)
- [restore_seeds_log_of_one_member](bugs/restore_seeds_log_of_one_member.md)
- [`restore --at-time` included later commits after a backward clock step](bugs/restore_time_after_clock_step.md)
- [A restore retired a log node at a location where it did not run](bugs/restore_trusts_wrong_location.md)
- [restored_build_escapes_purge](bugs/restored_build_escapes_purge.md)
- [DDL in a restored copy was applied to a compute node of its source](bugs/restored_copy_alters_source.md)
- [restored_copy_verified_against_source](bugs/restored_copy_verified_against_source.md)
- [A restore of a pin of a0916a8 kept a partition whose detach was pending](bugs/restored_pin_keeps_detached_partition.md)
- [A restored table went to another role, and lost its sequence options](bugs/restored_table_has_wrong_owner_and_sequence.md)
- [A repeated cutover succeeds without later writes](bugs/resumed_cutover_misses_source_writes.md)
- [resumed_deferred_update_crashes_node](bugs/resumed_deferred_update_crashes_node.md)
- [A resumed node ran statements under its fenced session](bugs/resumed_node_is_fenced.md)
- [retried_lock_skips_targets](bugs/retried_lock_skips_targets.md)
- [retry_of_large_insert_ends_session](bugs/retry_of_large_insert_ends_session.md)
- [reused_executor_keeps_constants](bugs/reused_executor_keeps_constants.md)
- [A new collation of the primary key left a corrupt secondary index](bugs/reused_index_after_rekey.md)
- [revoked_lock_blocks_holder_after_failover](bugs/revoked_lock_blocks_holder_after_failover.md)
- [revoked_shard_outlasts_rollback](bugs/revoked_shard_outlasts_rollback.md)
- [role_change_fails_slot_snapshot](bugs/role_change_fails_slot_snapshot.md)
- [rollback_fails_in_queue](bugs/rollback_fails_in_queue.md)
- [ROLLBACK TO kept the lock on another node's temporary table](bugs/rolled_back_drop_keeps_temporary_lock.md)
- [rolled_back_parent_ddl_drops_feed_changes](bugs/rolled_back_parent_ddl_drops_feed_changes.md)
- [rolled_back_set_replaces_refused_set](bugs/rolled_back_set_replaces_refused_set.md)
- [A key of ROLLUP masked a part of another expression](bugs/rollup_key_masks_dependent_column.md)
- [rollup_merges_repeated_column](bugs/rollup_merges_repeated_column.md)
- [rotation_invalidates_slot_snapshot](bugs/rotation_invalidates_slot_snapshot.md)
- [The largest `timestamp(0)` could not be read](bugs/rounded_timestamp_is_unreadable.md)
- [The conversion to row blocks delayed purges, and had no rate limit](bugs/row_block_conversion_delays_purges.md)
- [row_lock_missing_from_monitoring](bugs/row_lock_missing_from_monitoring.md)
- [row_lock_outlives_transaction](bugs/row_lock_outlives_transaction.md)
- [row_queue_ignores_transaction_timeout](bugs/row_queue_ignores_transaction_timeout.md)
- [A waiting UPDATE held all its later rows](bugs/rows_locked_ahead.md)
- [rule_action_follows_wait](bugs/rule_action_follows_wait.md)
- [rule_action_misses_old_version](bugs/rule_action_misses_old_version.md)
- [An archiving rule deleted a row that it had not archived](bugs/rule_deletes_unarchived_row.md)
- [rule_fails_after_primary_key_change](bugs/rule_fails_after_primary_key_change.md)
- [rule_misses_row_of_reused_unique_value](bugs/rule_misses_row_of_reused_unique_value.md)
- [An index scan in a rule returned a row that failed its condition](bugs/rule_reads_stale_index_entry.md)
- [running_store_node_hides_lost_objects](bugs/running_store_node_hides_lost_objects.md)
- [same_address_nodes_miss_revoke](bugs/same_address_nodes_miss_revoke.md)
- [savepoint_outlasts_statement_timeout](bugs/savepoint_outlasts_statement_timeout.md)
- [scan_after_load_exceeds_memory_budget](bugs/scan_after_load_exceeds_memory_budget.md)
- [A scan evaluated a comparison once and early](bugs/scan_bound_evaluated_early.md)
- [scan_spill_exceeds_disk_budget](bugs/scan_spill_exceeds_disk_budget.md)
- [scan_spill_ignores_other_files](bugs/scan_spill_ignores_other_files.md)
- [scan_without_permit_rereads_files](bugs/scan_without_permit_rereads_files.md)
- [A cluster with another's prefix folded its rows into the other's files](bugs/second_cluster_takes_over_prefix.md)
- [nextval descended under a transaction's second lock](bugs/second_lock_keeps_sequence_range.md)
- [A transaction's pin could be collected while its node read an older one](bugs/second_pin_is_unprotected.md)
- [sequence_before_start_appears_unused](bugs/sequence_before_start_appears_unused.md)
- [sequence_call_ignores_lost_lock](bugs/sequence_call_ignores_lost_lock.md)
- [sequence_function_alias_fails](bugs/sequence_function_alias_fails.md)
- [Sequence values did not ascend under SHARE UPDATE EXCLUSIVE](bugs/sequence_order_weak_lock.md)
- [`last_value` was stale after a lock wait](bugs/sequence_state_cached.md)
- [serializable_analyze_fails](bugs/serializable_analyze_fails.md)
- [SERIALIZABLE forgot the read of an insert that was rolled back](bugs/serializable_forgets_undone_read.md)
- [A SERIALIZABLE load failed because of its own rows](bugs/serializable_load_fails_on_own_rows.md)
- [A rewrite let SERIALIZABLE transactions commit a cycle](bugs/serializable_order_reversed_by_rewrite.md)
- [service_options_replace_migration_settings](bugs/service_options_replace_migration_settings.md)
- [session_covers_fewer_partitions](bugs/session_covers_fewer_partitions.md)
- [session_state_differences](bugs/session_state_differences.md)
- [share_locks_merge_into_table_lock](bugs/share_locks_merge_into_table_lock.md)
- [shared_advisory_locks_starve_waiter](bugs/shared_advisory_locks_starve_waiter.md)
- [shared_plan_skips_privileges](bugs/shared_plan_skips_privileges.md)
- [short_retry_timeout_never_expires](bugs/short_retry_timeout_never_expires.md)
- [short_table_lock_aborts_restarted_node](bugs/short_table_lock_aborts_restarted_node.md)
- [side_effects_follow_duplicate](bugs/side_effects_follow_duplicate.md)
- [single_log_node_drops_entries](bugs/single_log_node_drops_entries.md)
- [skip_locked_skips_unreached_rows](bugs/skip_locked_skips_unreached_rows.md)
- [skip_locked_subquery_returns_stale_rows](bugs/skip_locked_subquery_returns_stale_rows.md)
- [Skipped DDL held the queue key of a table](bugs/skipped_ddl_holds_queue_lock.md)
- [skipped_execute_hides_refused_set](bugs/skipped_execute_hides_refused_set.md)
- [skipped_merge_delete_blocks_key_share](bugs/skipped_merge_delete_blocks_key_share.md)
- [An UPDATE after SKIP LOCKED undid another commit](bugs/skipped_moved_row_loses_update.md)
- [An UPDATE kept a lock on a row that it never saw](bugs/skipped_update_locks_new_row.md)
- [slot_disconnect_fails_lock_waiters](bugs/slot_disconnect_fails_lock_waiters.md)
- [slot_misses_rows_of_uncommitted_table](bugs/slot_misses_rows_of_uncommitted_table.md)
- [slot_retains_purged_rows](bugs/slot_retains_purged_rows.md)
- [slot_snapshot_needs_no_privilege](bugs/slot_snapshot_needs_no_privilege.md)
- [slot_snapshot_sees_current_catalog](bugs/slot_snapshot_sees_current_catalog.md)
- [slow_commit_fails_concurrent_build](bugs/slow_commit_fails_concurrent_build.md)
- [slow_commit_gets_node_skipped](bugs/slow_commit_gets_node_skipped.md)
- [`waterline log add` failed if the copy took over 30 s](bugs/slow_log_add_fails.md)
- [slow_store_takes_all_backends](bugs/slow_store_takes_all_backends.md)
- [Another node's snapshot identifier imported an unrelated snapshot](bugs/snapshot_of_other_node_is_imported.md)
- [A sort by a long key failed instead of spilling](bugs/sort_fails_while_spilling.md)
- [source_read_fires_event_triggers](bugs/source_read_fires_event_triggers.md)
- [spill_limit_stops_compaction](bugs/spill_limit_stops_compaction.md)
- [ALTER TABLE did not find the foreign key that it added](bugs/split_foreign_key_is_missing.md)
- [A joined UPDATE computed its rows before their triggers](bugs/stable_function_evaluated_before_trigger.md)
- [stable_function_searches_by_later_key](bugs/stable_function_searches_by_later_key.md)
- [stable_trigger_reads_after_wait](bugs/stable_trigger_reads_after_wait.md)
- [stale_owner_setting_fails_load](bugs/stale_owner_setting_fails_load.md)
- [stale_row_reservation_blocks_writers](bugs/stale_row_reservation_blocks_writers.md)
- [stale_supervisor_ends_successors_term](bugs/stale_supervisor_ends_successors_term.md)
- [stalled_feed_consumer_restarts_node](bugs/stalled_feed_consumer_restarts_node.md)
- [stalled_follower_stops_replay](bugs/stalled_follower_stops_replay.md)
- [standby_keeps_purged_rows](bugs/standby_keeps_purged_rows.md)
- [startup_option_is_applied_again](bugs/startup_option_is_applied_again.md)
- [statement_outlasts_log_timeout](bugs/statement_outlasts_log_timeout.md)
- [statement_timeout_counts_earlier_time](bugs/statement_timeout_counts_earlier_time.md)
- [Planner statistics kept values after a restore or a dropped partition](bugs/statistics_keep_deleted_values.md)
- [statistics_purge_drops_index_statistics](bugs/statistics_purge_drops_index_statistics.md)
- [The statistics purger exited in its first round](bugs/statistics_purger_exits.md)
- [status_misses_compactor_without_metadata](bugs/status_misses_compactor_without_metadata.md)
- [status_misses_failed_credential_vending](bugs/status_misses_failed_credential_vending.md)
- [status_misses_node_without_object_store](bugs/status_misses_node_without_object_store.md)
- [`status` missed a log member that the configuration lacked](bugs/status_misses_unconfigured_log_member.md)
- [status_misses_unreachable_compute_peer](bugs/status_misses_unreachable_compute_peer.md)
- [Memory rises in the two-hour run](bugs/steady_load_grows_memory.md)
- [The temporary objects of a killed node restrict a DROP](bugs/stopped_node_restricts_drop.md)
- [streamed_batch_ignores_timeouts](bugs/streamed_batch_ignores_timeouts.md)
- [Text that a statement builds exceeds memory_budget](bugs/string_result_exceeds_memory_budget.md)
- [A grouping key with a subquery was computed again after grouping](bugs/subquery_grouping_key_is_recomputed.md)
- [subquery_reads_virtual_column_as_null](bugs/subquery_reads_virtual_column_as_null.md)
- [subquery_without_from_panics](bugs/subquery_without_from_panics.md)
- [substitute_keeps_epoch](bugs/substitute_keeps_epoch.md)
- [sudden_load_moves_shards](bugs/sudden_load_moves_shards.md)
- [The cleanup of a canceled index build raced with its completion](bugs/superseded_build_cleanup_races.md)
- [A superseded index build marks a valid index as unmaintained](bugs/superseded_build_invalidates_index.md)
- [DDL on a built-in view stopped the compute nodes](bugs/system_view_ddl_stops_nodes.md)
- [A table lock failed the transactions of a restarted node](bugs/table_lock_aborts_restarted_node.md)
- [Table locks used up a cached sequence](bugs/table_lock_exhausts_cached_sequence.md)
- [LOCK TABLE failed the transactions of a stopping node](bugs/table_lock_fails_draining_node.md)
- [A table lock ended before its holder's commit was decided](bugs/table_lock_released_before_commit.md)
- [table_lock_wait_repeats_function](bugs/table_lock_wait_repeats_function.md)
- [table_lock_waiters_exhaust_backends](bugs/table_lock_waiters_exhaust_backends.md)
- [CREATE DATABASE restarted a node with a session in the template](bugs/template_in_use.md)
- [CREATE DATABASE failed beside a login to its template on another node](bugs/template_login_fails_remote_create_database.md)
- [ANALYZE on another node hid a temporary child](bugs/temporary_child_hidden.md)
- [A reference to a temporary object hid a permanent one](bugs/temporary_reference_hides_permanent_object.md)
- [A paused node's temporary table restricts a DROP in a cloned database](bugs/temporary_reference_restricts_cloned_database.md)
- [temporary_table_exceeds_disk_budget](bugs/temporary_table_exceeds_disk_budget.md)
- [to_tsvector made a bulk INSERT check each row separately](bugs/text_search_unbatches_insert_checks.md)
- [timeout_after_flush_hangs_query](bugs/timeout_after_flush_hangs_query.md)
- [trailing_flush_prolongs_refusal](bugs/trailing_flush_prolongs_refusal.md)
- [transaction_statistics_cross_sessions](bugs/transaction_statistics_cross_sessions.md)
- [transaction_timeout_ends_other_session](bugs/transaction_timeout_ends_other_session.md)
- [trigger_reads_false_xmin](bugs/trigger_reads_false_xmin.md)
- [A Trino filter on a column named `_column_N` lost rows](bugs/trino_generated_column_name.md)
- [Trino could not read a table with a capital letter in its name](bugs/trino_misses_mixed_case_table.md)
- [Trino's `>=` misses NaN](bugs/trino_nan_comparison.md)
- [TRUNCATE committed in a session that read the past](bugs/truncate_commits_under_read_lsn.md)
- [try_lock_passes_remote_waiter](bugs/try_lock_passes_remote_waiter.md)
- [turns_sustain_their_queue](bugs/turns_sustain_their_queue.md)
- [Waiters for two locked rows take every backend](bugs/two_hot_rows_exhaust_backends.md)
- [type_change_refuses_row_constructor](bugs/type_change_refuses_row_constructor.md)
- [A failed wait for a type's lock crashed the node](bugs/type_lock_error_crashes_node.md)
- [unclaimed_provisional_locks_become_permanent](bugs/unclaimed_provisional_locks_become_permanent.md)
- [An uncommitted GRANT failed another node's CREATE INDEX, REINDEX, ANALYZE, COMMENT and CREATE STATISTICS](bugs/uncommitted_grant_fails_remote_ddl.md)
- [uncommitted_watermark_refuses_intent](bugs/uncommitted_watermark_refuses_intent.md)
- [An undone nextval left is_called set](bugs/undone_nextval_appears_called.md)
- [unfetched_cursor_ends_session](bugs/unfetched_cursor_ends_session.md)
- [An unfinished load escapes the purge](bugs/unfinished_load_escapes_purge.md)
- [union_without_columns_returns_row](bugs/union_without_columns_returns_row.md)
- [unique_column_update_false_deadlock](bugs/unique_column_update_false_deadlock.md)
- [DDL committed under a lost advisory lock after an unlock](bugs/unlock_commits_ddl_under_lost_lock.md)
- [An unlock hid the loss of an advisory lock from a reader](bugs/unlock_commits_reads_under_lost_lock.md)
- [unlock_hides_loss_from_repeatable_read](bugs/unlock_hides_loss_from_repeatable_read.md)
- [An unlock before COMMIT hid the loss of an advisory lock](bugs/unlock_hides_lost_advisory_lock.md)
- [unnamed_portal_crashes_node](bugs/unnamed_portal_crashes_node.md)
- [unnamed_statement_changes_types](bugs/unnamed_statement_changes_types.md)
- [unnamed_statement_is_restored_too_early](bugs/unnamed_statement_is_restored_too_early.md)
- [Analytics read an unpopulated materialized view as empty](bugs/unpopulated_materialized_view.md)
- [unreached_bound_fails](bugs/unreached_bound_fails.md)
- [unread_result_blocks_ddl](bugs/unread_result_blocks_ddl.md)
- [Unread results blocked reports](bugs/unread_results_block_reports.md)
- [unrelated_trigger_ends_refused_session](bugs/unrelated_trigger_ends_refused_session.md)
- [A `uint64` parameter of 2^63 gave an internal error](bugs/unsigned_parameter_gets_internal_error.md)
- [The query server copied a default for each untiered row](bugs/untiered_default_exceeds_memory_budget.md)
- [untrusted_certificate_passes_check](bugs/untrusted_certificate_passes_check.md)
- [Unused tickets blocked an unlocked row](bugs/unused_tickets_block_unlocked_row.md)
- [Successive UPDATEs on two nodes lowered a row's version](bugs/update_takes_older_nextval.md)
- [An upgrade kept outdated descriptors](bugs/upgrade_keeps_outdated_descriptors.md)
- [After an earlier build's override, the upgraded log nodes refused their own bucket](bugs/upgrade_refuses_log_after_old_override.md)
- [Page servers trusted the checkpoints of a0916a8](bugs/upgrade_trusts_incomplete_checkpoint.md)
- [An upgraded cluster served the prefix of one that was not upgraded](bugs/upgraded_cluster_serves_foreign_prefix.md)
- [upsert_during_row_type_rewrite](bugs/upsert_during_row_type_rewrite.md)
- [Upserts and DELETEs of one row deadlocked](bugs/upsert_false_deadlock.md)
- [An upsert on a secondary index deadlocked with an INSERT](bugs/upsert_holds_arbiter_key_while_waiting.md)
- [upsert_keeps_sequence_range](bugs/upsert_keeps_sequence_range.md)
- [`RETURNING xmax = 0` reported an update as an insert](bugs/upsert_xmax_after_trigger.md)
- [utility_statement_reads_after_rewrite](bugs/utility_statement_reads_after_rewrite.md)
- [VACUUM FULL deadlocked across nodes](bugs/vacuum_full_cross_node_deadlock.md)
- [VACUUM FULL of a source table fails a migration](bugs/vacuum_full_fails_migration.md)
- [The query server rejected its own plan](bugs/valid_query_gets_internal_error.md)
- [VALIDATE CONSTRAINT checked the rows of a past position](bugs/validate_constraint_reads_past.md)
- [validation_misses_lagging_write](bugs/validation_misses_lagging_write.md)
- [vended_credentials_outlive_grant](bugs/vended_credentials_outlive_grant.md)
- [`verify` of a backup recomputed the indexes of its source](bugs/verify_asks_foreign_compute_node.md)
- [`verify` failed an intact index on a function](bugs/verify_fails_intact_function_index.md)
- [`verify` failed after a canceled DROP INDEX CONCURRENTLY](bugs/verify_fails_on_invalid_index.md)
- [verify_hangs_on_paused_node](bugs/verify_hangs_on_paused_node.md)
- [verify_passes_unfinished_backup](bugs/verify_passes_unfinished_backup.md)
- [verify_passes_without_compute_node](bugs/verify_passes_without_compute_node.md)
- [`verify --pin` rejected an intact pin after RENAME COLUMN](bugs/verify_pin_rejects_renamed_column.md)
- [verify_pin_rejects_whole_row_index](bugs/verify_pin_rejects_whole_row_index.md)
- [`verify --pin` passed a damaged index that was later rebuilt or dropped](bugs/verify_pin_skips_changed_index.md)
- [`verify --pin` did not read a table that was dropped in the same fold](bugs/verify_pin_skips_dropped_table.md)
- [`verify` reported a collected file as missing](bugs/verify_reports_collected_file.md)
- [`verify` skipped the files of concurrently built indexes](bugs/verify_skips_concurrent_index_files.md)
- [`verify` did not check indexed values](bugs/verify_skips_indexed_values.md)
- [`verify` passed a file on which look-ups failed](bugs/verify_skips_page_copies.md)
- [verify_skips_unconnectable_database](bugs/verify_skips_unconnectable_database.md)
- [`verify` stopped at a database that was dropped meanwhile](bugs/verify_stops_at_dropped_database.md)
- [verify_trusts_silent_compute_node](bugs/verify_trusts_silent_compute_node.md)
- [virtual_column_resolves_to_outer_column](bugs/virtual_column_resolves_to_outer_column.md)
- [Independent test of wait epochs and provisional locks](bugs/wait_epochs_review.md)
- [READ COMMITTED failed after a row was moved and deleted](bugs/wait_for_moved_and_deleted_row.md)
- [waiter_reads_other_table_late](bugs/waiter_reads_other_table_late.md)
- [waiter_takes_snapshot_late](bugs/waiter_takes_snapshot_late.md)
- [waiting_alter_sequence_reads_stale_page](bugs/waiting_alter_sequence_reads_stale_page.md)
- [waiting_scans_block_other_tables](bugs/waiting_scans_block_other_tables.md)
- [waiting_upsert_repeats_function](bugs/waiting_upsert_repeats_function.md)
- [weak_lock_keeps_sequence_range](bugs/weak_lock_keeps_sequence_range.md)
- [wide_cold_reads_fail_serially_in_outage](bugs/wide_cold_reads_fail_serially_in_outage.md)
- [wide_frame_recomputes_arguments](bugs/wide_frame_recomputes_arguments.md)
- [wide_key_reads_exceed_memory_budget](bugs/wide_key_reads_exceed_memory_budget.md)
- [A window saw only the groups that LIMIT keeps](bugs/window_over_limited_groups.md)
- [A window function keeps the text of the rows that it has returned](bugs/window_retains_strings.md)
- [Calls of a window with a subquery in its keys saw peers in different orders](bugs/window_with_subquery_key.md)
- [workers_inherit_database_role](bugs/workers_inherit_database_role.md)
- [SERIALIZABLE committed write skew after a rewrite](bugs/write_skew_after_rewrite.md)
- [write_skew_after_savepoint_and_rewrite](bugs/write_skew_after_savepoint_and_rewrite.md)
- [write_skew_through_foreign_key](bugs/write_skew_through_foreign_key.md)
- [xmax_forgets_released_lock](bugs/xmax_forgets_released_lock.md)
- [xmax_ignores_lock_of_own_row](bugs/xmax_ignores_lock_of_own_row.md)
- [xmax_ignores_row_lock](bugs/xmax_ignores_row_lock.md)
