"""Calls of one window see peers in one order, also if a key of that window contains a subquery."""

import pytest

from harness import Cluster

REPORT = """SELECT count(*) FILTER (WHERE position <> running_count), max(customer_rank) FROM
    (SELECT row_number() OVER w AS position, rank() OVER (PARTITION BY customer_id ORDER BY id) AS customer_rank,
            count(*) OVER (w ROWS UNBOUNDED PRECEDING) AS running_count
     FROM orders WINDOW w AS ({window})) AS report"""
WINDOWS = {
    "partition_key": "PARTITION BY product_id IN (SELECT id FROM products WHERE category = 1) ORDER BY day",
    "sort_key": "ORDER BY (SELECT category FROM products WHERE products.id = product_id)",
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster = start_shared_cluster(computes=1)
    cluster.query(
        """CREATE TABLE products AS SELECT n AS id, n % 3 AS category FROM generate_series(0, 12) AS n;
           CREATE TABLE orders AS SELECT n AS id, n * 37 % 101 AS customer_id, n % 13 AS product_id, n % 7 AS day
           FROM generate_series(1, 20000) AS n"""
    )
    return cluster


@pytest.mark.parametrize("name", WINDOWS)
def test_window_key_with_subquery(cluster: Cluster, name: str) -> None:
    sql = REPORT.format(window=WINDOWS[name])
    assert cluster.query(sql, "query-server") == cluster.query(sql)


@pytest.mark.parametrize("name", WINDOWS)
def test_repeated_text_of_a_window(cluster: Cluster, name: str) -> None:
    sql = REPORT.format(window="").replace("OVER w", f"OVER ({WINDOWS[name]})").replace("(w ", f"({WINDOWS[name]} ")
    assert cluster.query(sql, "query-server") == cluster.query(sql)


@pytest.mark.parametrize("window", ["PARTITION BY product_id % 3 = 1 ORDER BY day", "ORDER BY product_id % 3"])
def test_window_key_without_subquery_control(cluster: Cluster, window: str) -> None:
    sql = REPORT.format(window=window)
    assert cluster.query(sql, "query-server") == cluster.query(sql)
