"""A paused compute node that has exported a slot's snapshot must not block index builds on the other nodes."""

from contextlib import closing

import pytest

from harness import Cluster

# DDL skips a paused node after about 4 s.
STATEMENT_TIMEOUT = "60s"


@pytest.mark.parametrize("snapshot_action", ["export", "nothing"], ids=["export", "no_export_control"])
def test_index_is_built_while_creator_is_paused(cluster: Cluster, snapshot_action: str) -> None:
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    with closing(cluster.connect_postgres(0, replication="database")) as sender:
        sender.execute(f"CREATE_REPLICATION_SLOT first_copy LOGICAL pgoutput (SNAPSHOT '{snapshot_action}')".encode())
        cluster.pause_node("compute-0")
        try:
            with cluster.connect_postgres(1) as builder:
                builder.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT}'")
                builder.execute("CREATE INDEX CONCURRENTLY by_id ON orders (id)")
        finally:
            cluster.resume_node("compute-0")


@pytest.mark.parametrize("node_index", [0, 1])
def test_snapshot_is_read_after_later_index_build(cluster: Cluster, node_index: int) -> None:
    with cluster.connect_postgres(node_index) as reader, cluster.connect_postgres(replication="database") as sender:
        reader.execute("CREATE TABLE orders AS SELECT 1 AS id")
        snapshot_name = sender.execute("CREATE_REPLICATION_SLOT first_copy LOGICAL pgoutput").fetchall()[0][2]
        reader.execute(f"UPDATE orders SET id = 2; SET statement_timeout = '{STATEMENT_TIMEOUT}'".encode())
        reader.execute("CREATE INDEX CONCURRENTLY by_id ON orders (id)")
        reader.execute("SET enable_seqscan = off")
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot_name}'".encode())
        assert reader.execute("SELECT id FROM orders WHERE id = 1").fetchall() == [(1,)]
