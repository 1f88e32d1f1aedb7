"""A slot's exported snapshot must stay importable after `cluster_secret` has changed."""

import secrets

from harness import Cluster, rotation


def test_import_after_change_of_secret(cluster: Cluster) -> None:
    cluster.query("CREATE ROLE copier LOGIN PASSWORD 'copier'")
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id; GRANT SELECT ON orders TO copier")
    with cluster.connect_postgres(replication="database") as sender:
        name = sender.execute("CREATE_REPLICATION_SLOT first_copy LOGICAL pgoutput").fetchall()[0][2]
    cluster.query("DELETE FROM orders")

    def copy_orders() -> list[tuple[int]]:
        with cluster.connect_postgres(1, user="copier", password="copier") as copier:
            copier.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'")
            return copier.execute("TABLE orders").fetchall()

    assert copy_orders() == [(1,)]
    cluster.stop()
    rotation.set_credential(cluster, "cluster_secret", secrets.token_hex())
    cluster.start()
    assert copy_orders() == [(1,)]
