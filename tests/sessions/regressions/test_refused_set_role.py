"""A statement that a client pipelines behind SET ROLE or SET search_path must not run under the old value."""

import time
from contextlib import ExitStack

import pytest

from harness import Cluster, wire
from harness.sessions import KEEP_BACKEND

MAX_BACKENDS = 10
SETTINGS = {"settings.max_backends": MAX_BACKENDS, "settings.max_queue_wait_ms": 2000}
SCHEMA = """
    CREATE ROLE tenant_a; CREATE ROLE tenant_b; CREATE SCHEMA a; CREATE SCHEMA b;
    CREATE TABLE a.notes AS SELECT 'of a' AS body; CREATE TABLE b.notes AS SELECT 'of b' AS body;
    CREATE TABLE notes (owner text, body text); INSERT INTO notes VALUES ('tenant_a', 'of a'), ('tenant_b', 'of b');
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own_notes ON notes USING (owner = current_user);
    GRANT SELECT ON notes TO PUBLIC"""
SWITCH_STATEMENTS = ["SET ROLE tenant_{}", "SET search_path = {}"]


def read_after_switch(cluster: Cluster, switch_statement: str, overload_seconds: float) -> list[bytes]:
    """Returns the rows of a query that is sent behind the switch from tenant a to tenant b."""
    cluster.query(SCHEMA)
    with ExitStack() as stack:
        client, *holders = (
            stack.enter_context(wire.WireClient(cluster.get_postgres_url())) for _ in range(MAX_BACKENDS + 1)
        )
        for connection in (client, *holders):
            connection.log_in()
        client.exchange_messages(wire.build_query(switch_statement.format("a")))
        for holder in holders:
            holder.exchange_messages(wire.build_query(f"BEGIN; {KEEP_BACKEND}; SELECT 1"))
        client.socket.sendall(
            wire.build_query(switch_statement.format("b")) + wire.build_query("SELECT body FROM notes")
        )
        time.sleep(overload_seconds)
        for holder in holders:
            holder.exchange_messages(wire.build_query("COMMIT"))
        client.read_until()
        return [body[6:] for tag, body in client.read_until() if tag == b"D"]


@pytest.mark.parametrize("switch_statement", SWITCH_STATEMENTS)
def test_query_does_not_run_as_the_previous_tenant(start_cluster, switch_statement):
    assert b"of a" not in read_after_switch(start_cluster(SETTINGS, computes=1), switch_statement, overload_seconds=3)


@pytest.mark.parametrize("switch_statement", SWITCH_STATEMENTS)
def test_query_does_not_run_as_the_previous_tenant_control(start_cluster, switch_statement):
    """The overload ends before `max_queue_wait_ms`."""
    assert read_after_switch(start_cluster(SETTINGS, computes=1), switch_statement, overload_seconds=1) == [b"of b"]
