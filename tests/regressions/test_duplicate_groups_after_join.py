"""DISTINCT and GROUP BY above a join of two ordered inputs must return each group once."""

import pytest

from harness import Cluster

ORDERED_PRODUCTS = "(SELECT id, name FROM products ORDER BY name LIMIT 5)"
SOURCE = """FROM {products} AS top_products
            JOIN (SELECT day, product_id, dense_rank() OVER (ORDER BY day) AS day_number FROM orders) AS numbered
            ON numbered.product_id = top_products.id"""
REPORTS = {
    "distinct": f"SELECT count(*), sum(day_number) FROM (SELECT DISTINCT day, name, day_number {SOURCE}) AS report",
    "group": f"""SELECT count(*), sum(day_number), min(order_count) FROM
                 (SELECT day_number, count(*) AS order_count {SOURCE} GROUP BY day, name, day_number) AS report""",
}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE products (id int PRIMARY KEY, name text);
           INSERT INTO products VALUES (0, 'desk'), (1, 'bench'), (2, 'easel'), (3, 'anvil'), (4, 'chair');
           CREATE TABLE orders (id int PRIMARY KEY, product_id int, day date);
           INSERT INTO orders SELECT n, n % 5, date '2024-01-01' + n / 1000 FROM generate_series(0, 49999) n"""
    )
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize("name", REPORTS)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_groups_above_ordered_inputs(cluster: Cluster, name: str) -> None:
    sql = REPORTS[name].format(products=ORDERED_PRODUCTS)
    assert cluster.query(sql, "query-server") == cluster.query(sql)


@pytest.mark.parametrize("name", REPORTS)
def test_groups_above_plain_table_control(cluster: Cluster, name: str) -> None:
    sql = REPORTS[name].format(products="products")
    assert cluster.query(sql, "query-server") == cluster.query(sql)
