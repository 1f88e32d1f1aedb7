"""A function that acts on one compute node's own WAL must fail with 0A000."""

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement

CALLS_QUERY = """SELECT proname, format('SELECT %s(%s)', proname, (
        SELECT string_agg(format('%L::%s', CASE type::regtype::text
            WHEN 'pg_lsn' THEN '0/1' WHEN 'timestamp with time zone' THEN 'now' ELSE '1' END, type::regtype), ', ')
        FROM unnest(proargtypes) AS type WHERE type <> 'text[]'::regtype))
    FROM pg_proc
    WHERE proname ~ '^pg_.*(wal|backup|restore_point|slot|replication|logical|standby|promote)'
      AND proname !~ '^pg_(stat|ls)_'"""
# These describe the node's own state, compute with their arguments, or fail on any primary.
UNCHANGED_FUNCTIONS = {
    "pg_available_wal_summaries",
    "pg_get_wal_replay_pause_state",
    "pg_get_wal_resource_managers",
    "pg_get_wal_summarizer_state",
    "pg_is_wal_replay_paused",
    "pg_last_wal_receive_lsn",
    "pg_last_wal_replay_lsn",
    "pg_promote",
    "pg_replication_origin_oid",
    "pg_replication_origin_session_is_setup",
    "pg_show_replication_origin_status",
    "pg_split_walfile_name",
    "pg_wal_lsn_diff",
    "pg_wal_replay_pause",
    "pg_wal_replay_resume",
    "pg_wal_summary_contents",
    "pg_walfile_name",
    "pg_walfile_name_offset",
}
# These act on the cluster's change feed instead.
REPLACED_FUNCTIONS = {
    "pg_current_wal_flush_lsn",
    "pg_current_wal_insert_lsn",
    "pg_current_wal_lsn",
    "pg_drop_replication_slot",
    "pg_get_replication_slots",
    "pg_logical_emit_message",
    "pg_logical_slot_get_binary_changes",
    "pg_logical_slot_peek_binary_changes",
    "pg_replication_slot_advance",
}


@pytest.mark.parametrize(
    ("sql", "name"),
    [
        ("SELECT pg_create_restore_point('before_deploy')", "pg_create_restore_point"),
        ("SELECT pg_backup_start('nightly', true)", "pg_backup_start"),
        ("CREATE EXTENSION pg_walinspect", "pg_walinspect"),
    ],
)
def test_function_of_private_wal_is_refused(shared_cluster: Cluster, sql: str, name: str) -> None:
    with shared_cluster.connect_postgres() as connection, pytest.raises(psycopg.errors.FeatureNotSupported, match=name):
        connection.execute(sql)


def test_every_wal_function_is_refused_or_listed(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as connection:
        calls = connection.execute(CALLS_QUERY).fetchall()
        assert {
            name for name, sql in calls if run_statement(connection, sql).sqlstate != "0A000"
        } == UNCHANGED_FUNCTIONS | REPLACED_FUNCTIONS


@pytest.mark.parametrize(
    ("view", "column"), [("pg_stat_replication", "sent_lsn"), ("pg_replication_slots", "restart_lsn")]
)
def test_monitoring_query_of_replication_lag_has_no_rows(shared_cluster: Cluster, view: str, column: str) -> None:
    assert shared_cluster.query(f"SELECT pg_current_wal_lsn() - {column} FROM {view}") == []
