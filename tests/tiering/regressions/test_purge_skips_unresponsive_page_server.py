"""`waterline purge` succeeds without a page server only if that is stopped."""

import pytest

from harness import Cluster, CommandError


def test_paused_and_stopped_page_server(start_cluster) -> None:
    cluster: Cluster = start_cluster(computes=1, log_nodes=1, page_servers=2)
    cluster.query(
        "CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1); DELETE FROM customers"
    )
    cluster.pause_node("pageserver-1")
    with pytest.raises(CommandError, match="pageserver-1 may be running but does not answer"):
        cluster.run_command("purge", "customers")
    cluster.kill_node("pageserver-1")
    assert "purged_lsn" in cluster.run_command("purge", "customers")
