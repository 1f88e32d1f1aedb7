"""`pg_logical_emit_message` must return the position under which the feed delivers its message."""

import psycopg
import pytest

from harness import Cluster

MESSAGE_POSITIONS = """SELECT lsn::text FROM pg_logical_slot_get_binary_changes(
    'markers', NULL, NULL, 'proto_version', '1', 'publication_names', 'markers', 'messages', 'on')
WHERE get_byte(data, 0) = ascii('M')"""


def check_positions(url: str, is_transactional: bool) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("DROP PUBLICATION IF EXISTS markers; CREATE PUBLICATION markers")
        connection.execute("SELECT pg_create_logical_replication_slot('markers', 'pgoutput')")
        query = "SELECT pg_logical_emit_message(%s, 'marker', id::text, true)::text FROM generate_series(1, 2) AS id"
        returned_positions = connection.execute(query, [is_transactional]).fetchall()
        delivered_positions = connection.execute(MESSAGE_POSITIONS).fetchall()
        connection.execute("SELECT pg_drop_replication_slot('markers')")
        assert returned_positions == delivered_positions


@pytest.mark.xfail(
    strict=True,
    reason="other: A transactional `pg_logical_emit_message` returns only a lower bound of its position.",
)
def test_transactional_message_has_returned_position(shared_cluster: Cluster) -> None:
    check_positions(shared_cluster.get_postgres_url(), is_transactional=True)


def test_immediate_message_control(shared_cluster: Cluster) -> None:
    check_positions(shared_cluster.get_postgres_url(), is_transactional=False)
