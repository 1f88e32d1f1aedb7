"""The query server must compare enums after a built-in database was dropped, as `pg_dumpall --clean` does."""

from harness import Cluster

REPORT = "SELECT count(*) FROM orders WHERE status = 'paid'"


def create_orders(cluster: Cluster) -> None:
    cluster.query(
        """CREATE TYPE order_status AS ENUM ('placed', 'paid');
           CREATE TABLE orders (id int PRIMARY KEY, status order_status);
           INSERT INTO orders VALUES (1, 'placed'), (2, 'paid')"""
    )


def test_enum_after_template1_was_recreated(cluster: Cluster) -> None:
    cluster.query("ALTER DATABASE template1 IS_TEMPLATE false")
    cluster.query("DROP DATABASE template1")
    cluster.query("CREATE DATABASE template1 TEMPLATE template0 IS_TEMPLATE true")
    create_orders(cluster)
    assert cluster.query(REPORT, "query-server") == cluster.query(REPORT) == [(1,)]


def test_enum_after_another_database_was_dropped_control(cluster: Cluster) -> None:
    cluster.query("CREATE DATABASE staging")
    cluster.query("DROP DATABASE staging")
    create_orders(cluster)
    assert cluster.query(REPORT, "query-server") == cluster.query(REPORT) == [(1,)]
