"""No pipelined statement runs under the old role after a change of role has failed in a wait for the catalog lease."""

import time

import pytest

from harness import Cluster, wait_until
from harness.wire import FLUSH, SYNC, WireClient, build_query
from sessions.failed_batches import OUTAGE_SETTINGS
from sessions.test_refused_batches import build_call

TIMEOUT_MS = 3000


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
            client.read_until(b"E")
        finally:
            cluster.resume_node(*paused_nodes)
        assert {tag for tag, _ in client.read_until()} <= {b"E"}
    wait_until(lambda: cluster.query("SELECT 1"), "the end of the outage")
    return cluster.query("TABLE writers")


@pytest.mark.parametrize(
    ("batch", "is_in_stream", "backend_kind"),
    [
        (build_query("SET ROLE tenant"), False, "pooled"),
        (build_query("SELECT set_config('role', 'tenant', false)"), False, "pooled"),
        (build_query("SET ROLE tenant; BEGIN"), False, "pooled"),
        (build_call("SET ROLE tenant") + SYNC, True, "pooled"),
        (build_query("BEGIN; SET ROLE tenant") + build_query("COMMIT"), False, "pooled"),
        (build_query("SET ROLE tenant"), False, "dedicated"),
        (build_call("SET ROLE tenant") + SYNC, False, "dedicated"),
    ],
    ids=["SET", "set_config", "SET and BEGIN", "SET in a stream", "SET in a block", "dedicated", "dedicated extended"],
)
def test_insert_does_not_run_under_the_old_role(start_cluster, batch: bytes, is_in_stream: bool, backend_kind: str):
    assert list_writers(start_cluster(OUTAGE_SETTINGS[backend_kind], computes=1), batch, is_in_stream) == []
