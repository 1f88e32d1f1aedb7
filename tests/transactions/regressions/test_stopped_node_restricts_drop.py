"""The temporary objects of a killed node must not restrict a DROP."""

from harness import Cluster


def drop_domain_after_kill(cluster: Cluster, column_type: str, is_restarted: bool = False) -> None:
    cluster.query("CREATE DOMAIN price AS int")
    connection = cluster.connect_postgres(1)
    connection.execute(f"CREATE TEMPORARY TABLE quotes (amount {column_type})")
    cluster.kill_node("compute-1")
    connection.close()
    if is_restarted:
        cluster.restart_node("compute-1")
    cluster.query("DROP DOMAIN price")
    assert cluster.query("SELECT to_regtype('price')") == [(None,)]


def test_killed_node(cluster: Cluster) -> None:
    drop_domain_after_kill(cluster, "price")


def test_restarted_node(cluster: Cluster) -> None:
    drop_domain_after_kill(cluster, "price", is_restarted=True)


def test_independent_table_control(cluster: Cluster) -> None:
    drop_domain_after_kill(cluster, "int")
