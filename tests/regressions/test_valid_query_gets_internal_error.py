"""The query server must answer listed constructs, or refuse them by name, and not reject its own plan."""

import pytest

from harness import Cluster

CUSTOMER_ORDERS = """SELECT orders.quantity, orders.customer_id, customers.id FROM customers
                     JOIN orders ON customers.id = orders.customer_id {condition} ORDER BY 1, 2, 3"""
RANKED_TOTALS = """SELECT DISTINCT ON (b) * FROM
    (SELECT count(c) OVER (ORDER BY a) AS a, b, rank() OVER (ORDER BY a NULLS FIRST) AS c
     FROM (SELECT max(id) AS a, max(quantity) AS b, count(id) AS c FROM orders) AS totals) AS ranked ORDER BY b, c, a"""


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE customers (id int PRIMARY KEY);
           INSERT INTO customers SELECT generate_series(0, 9);
           CREATE TABLE orders (id int PRIMARY KEY, customer_id int, quantity int) PARTITION BY HASH (id);
           CREATE TABLE orders_0 PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 0);
           CREATE TABLE orders_1 PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 1);
           INSERT INTO orders SELECT n, n % 10, n % 7 FROM generate_series(1, 100) n"""
    )
    shared_cluster.tier()
    return shared_cluster


def compare_rows(cluster: Cluster, sql: str, join_method: str) -> None:
    with cluster.connect_query_server(join_method=join_method) as connection, connection.cursor() as cursor:
        assert cursor.execute(sql).fetchall() == cluster.query(sql)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_merge_join_with_constant_key(cluster: Cluster) -> None:
    compare_rows(cluster, CUSTOMER_ORDERS.format(condition="WHERE orders.customer_id = 3"), "merge")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_distinct_on_above_windows_of_one_row(cluster: Cluster) -> None:
    compare_rows(cluster, RANKED_TOTALS, "hash")


def test_without_constant_key_or_distinct_on_control(cluster: Cluster) -> None:
    compare_rows(cluster, CUSTOMER_ORDERS.format(condition=""), "merge")
    compare_rows(cluster, RANKED_TOTALS.replace("DISTINCT ON (b)", ""), "hash")
