"""An import on another node must fail or give the exporter's rows, also while that node has exports of its own."""

from contextlib import ExitStack, closing

import psycopg

from harness import Cluster

EXPORT_COUNT = 20


def import_on_other_node(cluster: Cluster, other_export_count: int) -> set[int]:
    """Exports snapshots of an empty table on one node. Returns the row counts of the imports that the other accepts."""
    cluster.query("CREATE TABLE orders (id int)")
    with ExitStack() as stack:

        def export_snapshot(compute_index: int) -> str:
            connection = stack.enter_context(closing(cluster.connect_postgres(compute_index)))
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            return connection.execute("SELECT pg_export_snapshot()").fetchall()[0][0]

        identifiers = [export_snapshot(0) for _ in range(EXPORT_COUNT)]
        cluster.query("INSERT INTO orders VALUES (1)")
        for _ in range(other_export_count):
            export_snapshot(1)
        row_counts = set()
        for identifier in identifiers:
            with closing(cluster.connect_postgres(1)) as connection:
                connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                try:
                    connection.execute(f"SET TRANSACTION SNAPSHOT '{identifier}'")
                except psycopg.errors.UndefinedObject:
                    continue
                row_counts.add(connection.execute("SELECT count(*) FROM orders").fetchall()[0][0])
        return row_counts


def test_import_while_both_nodes_export(cluster: Cluster) -> None:
    assert import_on_other_node(cluster, EXPORT_COUNT) <= {0}


def test_import_while_one_node_exports_control(cluster: Cluster) -> None:
    assert import_on_other_node(cluster, 0) <= {0}
