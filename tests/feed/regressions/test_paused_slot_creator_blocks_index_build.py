"""A paused compute node that has exported a slot's snapshot must not block index builds on the other nodes."""

from contextlib import closing

import pytest

from feed.regressions.test_slot_snapshot_sees_current_catalog import create_held_slot, dump_database
from harness import Cluster
from upgrade.releases import REQUIRES_VERSION_4_BINARY, start_unfinalized_cluster

# DDL skips a paused node after about 4 s.
STATEMENT_TIMEOUT = "60s"


def build_index_while_creator_is_paused(cluster: Cluster) -> None:
    cluster.pause_node("compute-0")
    try:
        with cluster.connect_postgres(1) as builder:
            builder.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT}'")
            builder.execute("CREATE INDEX CONCURRENTLY by_id ON orders (id)")
    finally:
        cluster.resume_node("compute-0")


@pytest.mark.parametrize("snapshot_action", ["export", "nothing"], ids=["export", "no_export_control"])
def test_index_is_built_while_creator_is_paused(cluster: Cluster, snapshot_action: str) -> None:
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    with closing(cluster.connect_postgres(0, replication="database")) as sender:
        sender.execute(f"CREATE_REPLICATION_SLOT first_copy LOGICAL pgoutput (SNAPSHOT '{snapshot_action}')".encode())
        build_index_while_creator_is_paused(cluster)


@pytest.mark.parametrize(
    "old_node_names",
    [[], pytest.param(["compute-1"], marks=REQUIRES_VERSION_4_BINARY)],
    ids=["new_builder", "old_builder"],
)
def test_index_is_built_before_finalization(start_cluster, old_node_names: list[str]) -> None:
    cluster = start_unfinalized_cluster(start_cluster, old_node_names, log_nodes=1, computes=2)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    with closing(cluster.connect_postgres(0, replication="database")) as sender:
        create_held_slot(sender, cluster.get_postgres_url(1))
        build_index_while_creator_is_paused(cluster)


def test_later_dump_omits_no_rebuilt_index(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders (id int); CREATE INDEX by_id ON orders (id)")
    expected_dump = dump_database(cluster.get_postgres_url())
    assert expected_dump
    with closing(cluster.connect_postgres(0, replication="database")) as sender:
        snapshot_name = create_held_slot(sender, cluster.get_postgres_url(1))
        cluster.pause_node("compute-0")
        try:
            with cluster.connect_postgres(1) as builder:
                builder.execute(f"SET statement_timeout = '{STATEMENT_TIMEOUT}'")
                builder.execute("REINDEX INDEX CONCURRENTLY by_id")
        finally:
            cluster.resume_node("compute-0")
        for node_index in 0, 1:
            dump = dump_database(cluster.get_postgres_url(node_index), f"--snapshot={snapshot_name}")
            assert dump in (None, expected_dump)
