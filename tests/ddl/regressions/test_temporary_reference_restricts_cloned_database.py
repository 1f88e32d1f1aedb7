"""A temporary table must not restrict a DROP in another database, whose objects have the same OIDs after a clone."""

from contextlib import nullcontext

from harness import Cluster
from harness.skipped_node import pause_second_node


def drop_domain_in_clone(cluster: Cluster, is_paused: bool) -> None:
    cluster.query("CREATE DATABASE source")
    with cluster.connect_postgres(0, "source") as connection:
        connection.execute("CREATE DOMAIN price AS int")
    cluster.query("CREATE DATABASE clone TEMPLATE source")
    with cluster.connect_postgres(1, "source") as reader, cluster.connect_postgres(0, "clone") as dropper:
        reader.execute("CREATE TEMPORARY TABLE quotes (amount price)")
        with pause_second_node(cluster) if is_paused else nullcontext():
            assert dropper.execute("DROP DOMAIN price").statusmessage == "DROP DOMAIN"
        assert reader.execute("SELECT count(amount) FROM quotes").fetchall() == [(0,)]


def test_paused_node(cluster: Cluster) -> None:
    drop_domain_in_clone(cluster, is_paused=True)


def test_running_node_control(cluster: Cluster) -> None:
    drop_domain_in_clone(cluster, is_paused=False)
