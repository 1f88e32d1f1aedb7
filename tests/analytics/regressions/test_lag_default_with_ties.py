"""`lag` and `lead` of a column without NULLs, with a default, must not return NULL under any order of tied rows."""

import pytest

from harness import Cluster

REPORT = """
    SELECT count(*) - count(other_quantity), sum(other_quantity), sum(other_total), count(other_day) FROM
    (SELECT {function}(total, 1, 0) OVER w AS other_total,
            {function}(day) OVER (PARTITION BY customer_id ORDER BY day) AS other_day,
            {function}(quantity, 1, 0) OVER w AS other_quantity
     FROM orders WINDOW w AS (PARTITION BY region ORDER BY {order})) AS report"""


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE orders (id int PRIMARY KEY, customer_id int, region int, quantity int, day date, total int);
           INSERT INTO orders SELECT n, n * 37 % 101, n % 4, 1, date '2024-01-01' + n / 100, 10
           FROM generate_series(0, 1999) n"""
    )
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize("function", ["lag", "lead"])
def test_default_with_ties(cluster: Cluster, function: str) -> None:
    sql = REPORT.format(function=function, order="day")
    assert cluster.query(sql, "query-server") == cluster.query(sql)


@pytest.mark.parametrize("function", ["lag", "lead"])
def test_default_without_ties_control(cluster: Cluster, function: str) -> None:
    sql = REPORT.format(function=function, order="day, id")
    assert cluster.query(sql, "query-server") == cluster.query(sql)
