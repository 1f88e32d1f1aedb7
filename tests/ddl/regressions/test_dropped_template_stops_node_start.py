"""Recreating a template database must leave the compute nodes able to start."""

from harness import Cluster

DATABASES_QUERY = "SELECT oid, datname, datistemplate FROM pg_database ORDER BY 1"


def test_node_starts_after_templates_are_recreated(cluster: Cluster) -> None:
    cluster.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    for name, template in [("template0", "template1"), ("template1", "template0")]:
        cluster.query(f"ALTER DATABASE {name} IS_TEMPLATE false")
        cluster.query(f"DROP DATABASE {name}")
        cluster.query(f"CREATE DATABASE {name} TEMPLATE {template} IS_TEMPLATE true")
    cluster.restart_node("compute-1")
    assert cluster.query("SELECT id FROM orders", compute_index=1) == [(1,)]
    cluster.query("CREATE DATABASE shop TEMPLATE template0", compute_index=1)
    assert cluster.query(DATABASES_QUERY, compute_index=1) == cluster.query(DATABASES_QUERY)
