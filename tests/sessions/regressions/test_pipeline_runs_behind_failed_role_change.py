"""No pipelined statement runs under the old role after a change of role has failed in a wait for the catalog lease."""

import time

import pytest

from harness import Cluster
from harness.wire import FLUSH, SYNC, WireClient, build_bind, build_execute, build_parse, build_query

TIMEOUT_MS = 3000


def build_call(sql: str) -> bytes:
    return build_parse("", sql) + build_bind("") + build_execute()


def read_commit_reply(client: WireClient, batch: bytes) -> list[tuple[bytes, bytes]]:
    return client.read_until() if build_query("COMMIT") in batch else []


def list_writers(cluster: Cluster, batch: bytes, is_in_stream: bool = False) -> list[tuple[str]]:
    """Pipelines an INSERT behind `batch` during an outage of the log, and returns the roles of the committed rows."""
    cluster.query("CREATE ROLE tenant; CREATE TABLE writers (name text); GRANT ALL ON writers TO tenant")
    with WireClient(cluster.get_postgres_url()) as client:
        client.log_in(statement_timeout=str(TIMEOUT_MS))
        client.exchange_messages(build_query("SELECT"))
        if is_in_stream:
            client.exchange_messages(build_call("SELECT") + FLUSH, b"C")
        paused_nodes = cluster.get_node_names("log")[:2]
        cluster.pause_node(*paused_nodes)
        try:
            # The node's catalog lease lasts 500 ms.
            time.sleep(1)
            client.socket.sendall(batch + build_query("INSERT INTO writers VALUES (current_user)"))
            client.read_until(b"CE")
        finally:
            cluster.resume_node(*paused_nodes)
        # The first batch, any that `batch` has after it, and the INSERT.
        client.read_until()
        read_commit_reply(client, batch)
        client.read_until()
        client.exchange_messages(build_query("ROLLBACK"))
        # The refusal has ended, and the session continues once it has repeated the change.
        while b"E" in dict(client.exchange_messages(batch) + read_commit_reply(client, batch)):
            client.exchange_messages(build_query("ROLLBACK"))
        assert b"D" in dict(client.exchange_messages(build_query("SET statement_timeout = 0; SELECT 1")))
    return cluster.query("TABLE writers")


@pytest.mark.parametrize(
    ("batch", "is_in_stream"),
    [
        (build_query("SELECT set_config('role', 'tenant', false)"), False),
        (build_query("SET ROLE tenant; BEGIN"), False),
        (build_call("SET ROLE tenant") + SYNC, True),
        (build_query("BEGIN; SET ROLE tenant") + build_query("COMMIT"), False),
    ],
    ids=["set_config", "SET and BEGIN", "SET in a stream", "SET in a block"],
)
def test_insert_does_not_run_under_the_old_role(cluster: Cluster, batch: bytes, is_in_stream: bool):
    assert ("postgres",) not in list_writers(cluster, batch, is_in_stream)


def test_insert_does_not_run_under_the_old_role_control(cluster: Cluster):
    assert ("postgres",) not in list_writers(cluster, build_query("SET ROLE tenant"))


@pytest.mark.parametrize(
    "batch", [build_query("SET ROLE tenant"), build_call("SET ROLE tenant") + SYNC], ids=["query", "extended"]
)
def test_insert_does_not_run_under_the_old_role_on_a_dedicated_backend(start_cluster, batch: bytes):
    assert ("postgres",) not in list_writers(start_cluster({"settings.backend_pool_size": 0}), batch)
