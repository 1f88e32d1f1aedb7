"""A window function must see every group, also when ORDER BY and LIMIT keep only a few."""

import pytest

from harness import Cluster

QUERIES = {
    "page_with_total": "SELECT customer_id, count(*) OVER () FROM orders GROUP BY 1 ORDER BY customer_id {limit}",
    "latest_customers": """SELECT customer_id, max(id) AS last_order, count(*) OVER () FROM orders
                           GROUP BY 1 ORDER BY last_order DESC NULLS LAST {limit}""",
    "day_number": """SELECT day, row_number() OVER (ORDER BY day) FROM (SELECT DISTINCT day FROM orders) AS days
                     ORDER BY day DESC {limit}""",
}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE orders (id int PRIMARY KEY, customer_id int, day date);
           INSERT INTO orders SELECT n, n % 1000, date '2024-01-01' + n / 50 FROM generate_series(1, 5000) n"""
    )
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize("name", QUERIES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_window_sees_all_groups(cluster: Cluster, name: str) -> None:
    sql = QUERIES[name].format(limit="LIMIT 3")
    assert cluster.query(sql, "query-server") == cluster.query(sql)


@pytest.mark.parametrize("name", QUERIES)
def test_window_without_limit_control(cluster: Cluster, name: str) -> None:
    sql = QUERIES[name].format(limit="")
    assert cluster.query(sql, "query-server") == cluster.query(sql)
