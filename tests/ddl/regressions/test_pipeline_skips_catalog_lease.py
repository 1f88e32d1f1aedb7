"""After a pause of its node, a pipeline's next transaction must see the DDL acknowledged before it was sent."""

import pytest

from harness import Cluster, wire

SYNC = wire.build_message(b"S")
FLUSH = wire.build_message(b"H")
SCHEMA = """
    CREATE USER clerk PASSWORD 'secret';
    CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"""
CASES = {
    "replaced function": (
        "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'",
        "2",
    ),
    "revoked privilege": ("REVOKE ALL ON FUNCTION get_rate FROM PUBLIC", "42501"),
}


def build_statement(sql: str) -> bytes:
    return wire.build_parse("", sql) + wire.build_bind("") + wire.build_execute()


def call_function_after_pause(cluster: Cluster, ddl: str, is_streamed: bool) -> str:
    cluster.query(SCHEMA)
    with wire.WireClient(cluster.get_postgres_url(1)) as client, cluster.connect_postgres(0) as admin:
        client.parameters |= {"user": "clerk", "password": "secret"}
        client.log_in()
        client.exchange_messages(
            build_statement("SELECT 1") + (FLUSH if is_streamed else SYNC), b"C" if is_streamed else b"Z"
        )
        cluster.pause_node("compute-1")
        try:
            admin.execute(ddl)
            # The first Sync ends the earlier transaction, so the call begins a new one.
            client.socket.sendall(SYNC + build_statement("SELECT get_rate()") + SYNC)
        finally:
            cluster.resume_node("compute-1")
        client.read_until()
        messages = dict(client.read_until())
        return wire.parse_error(messages[b"E"])["C"] if b"E" in messages else messages[b"D"][6:].decode()


@pytest.mark.parametrize("case_name", CASES)
def test_pipeline_sees_acknowledged_ddl(cluster: Cluster, case_name):
    ddl, expected = CASES[case_name]
    assert call_function_after_pause(cluster, ddl, is_streamed=True) == expected


@pytest.mark.parametrize("case_name", CASES)
def test_pipeline_sees_acknowledged_ddl_control(cluster: Cluster, case_name):
    ddl, expected = CASES[case_name]
    assert call_function_after_pause(cluster, ddl, is_streamed=False) == expected
