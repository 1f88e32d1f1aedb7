"""A join of two ordered inputs is not ordered by the keys of both, since a key of the streamed input can repeat."""

import pytest

from harness import Cluster

# The first five products by name, and the orders with their day's number.
SOURCE = """FROM (SELECT id, name FROM products ORDER BY name LIMIT 5) AS top_products
            JOIN (SELECT day, product_id, total, dense_rank() OVER (ORDER BY day) AS day_number FROM orders) AS numbered
            ON numbered.product_id = top_products.id"""
PLAIN_SOURCE = """FROM products AS top_products JOIN (SELECT *, 1 AS day_number FROM orders) AS numbered
                  ON numbered.product_id = top_products.id"""
REPORTS = {
    "order": "SELECT day, name, day_number {source} ORDER BY day, name LIMIT 6",
    "rank": """SELECT sum(position * day_number) FROM
               (SELECT day_number, dense_rank() OVER (ORDER BY day, name) AS position {source}) AS ranked""",
}
SELF_JOIN = """SELECT later.product_id, later.id FROM orders AS earlier JOIN orders AS later USING (product_id)
               ORDER BY later.product_id NULLS FIRST, later.id"""


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE products (id int PRIMARY KEY, name text);
           INSERT INTO products VALUES (0, 'desk'), (1, 'bench'), (2, 'easel'), (3, 'anvil'), (4, 'chair');
           CREATE TABLE orders (id int PRIMARY KEY, product_id int, day date, total int);
           INSERT INTO orders SELECT n, n % 5, date '2024-01-01' + n / 10, 10 FROM generate_series(0, 199) n"""
    )
    shared_cluster.tier()
    return shared_cluster


def run_query(cluster: Cluster, sql: str, join_method: str) -> list:
    with cluster.connect_query_server(join_method=join_method) as connection, connection.cursor() as cursor:
        return cursor.execute(sql).fetchall()


@pytest.mark.parametrize("name", REPORTS)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_hash_join_of_ordered_inputs(cluster: Cluster, name: str) -> None:
    sql = REPORTS[name].format(source=SOURCE)
    assert run_query(cluster, sql, "hash") == cluster.query(sql)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_merge_join_of_tables(cluster: Cluster) -> None:
    assert run_query(cluster, SELF_JOIN, "merge") == cluster.query(SELF_JOIN)


def test_hash_join_of_tables_control(cluster: Cluster) -> None:
    for sql in (SELF_JOIN, *(report.format(source=PLAIN_SOURCE) for report in REPORTS.values())):
        assert run_query(cluster, sql, "hash") == cluster.query(sql)
