"""A paused compute node that has exported a slot's snapshot must not block index builds on the other nodes."""

from contextlib import closing

import pytest

from harness import Cluster

# DDL skips a paused node after about 4 s.
STATEMENT_TIMEOUT = "60s"
XFAIL_MARK = pytest.mark.xfail(
    strict=False,
    reason="hang: While the compute node of a slot's creator is paused, CREATE INDEX CONCURRENTLY on the other nodes "
    "waits for the slot's exported snapshot.",
)


@pytest.mark.parametrize(
    "snapshot_action", [pytest.param("export", marks=XFAIL_MARK), "nothing"], ids=["export", "no_export_control"]
)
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
