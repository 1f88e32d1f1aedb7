"""Every order has a total of 10, so each moving average is 10, in whichever order the rows of one day are taken."""

import pytest

from harness import Cluster

AVERAGE = "avg(total) OVER (PARTITION BY region ORDER BY {order} ROWS 6 PRECEDING)"
OTHER_WINDOW = "rank() OVER (ORDER BY customer_id)"
REPORTS = {
    "average": f"""SELECT min(average), max(average), max(customer_rank) FROM
        (SELECT {AVERAGE} AS average, {OTHER_WINDOW} AS customer_rank
         FROM orders) AS report""",
    "deviation": f"""SELECT max(deviation), max(customer_rank) FROM
        (SELECT {AVERAGE.replace("avg", "stddev")} AS deviation, {OTHER_WINDOW} AS customer_rank
         FROM orders) AS report""",
    # PostgreSQL guarantees one row order for all calls with the same PARTITION BY and ORDER BY.
    "running_count": f"""SELECT count(*) FILTER (WHERE position <> running_count), max(customer_rank) FROM
        (SELECT row_number() OVER w AS position, count(*) OVER (w ROWS UNBOUNDED PRECEDING) AS running_count,
                {OTHER_WINDOW} AS customer_rank
         FROM orders WINDOW w AS (PARTITION BY region ORDER BY {{order}})) AS report""",
    "range_offset": f"""SELECT count(*) FILTER (WHERE (first_id = id) <> (position = 1)), max(customer_rank) FROM
        (SELECT first_value(id) OVER (w RANGE '100 days' PRECEDING) AS first_id, {OTHER_WINDOW} AS customer_rank,
                row_number() OVER w AS position, id
         FROM orders WINDOW w AS (PARTITION BY region ORDER BY day)) AS report""",
}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE orders (id int PRIMARY KEY, customer_id int, region int, day date, total numeric(12,2));
           INSERT INTO orders SELECT n, n * 37 % 101, n % 4, date '2024-01-01' + n / 100, 10
           FROM generate_series(0, 1999) n"""
    )
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize("name", REPORTS)
def test_window_order_with_ties(cluster: Cluster, name: str) -> None:
    sql = REPORTS[name].format(order="day")
    assert cluster.query(sql, "query-server") == cluster.query(sql)


@pytest.mark.parametrize("name", ["average", "deviation", "running_count"])
def test_window_order_without_ties_control(cluster: Cluster, name: str) -> None:
    sql = REPORTS[name].format(order="day, id")
    assert cluster.query(sql, "query-server") == cluster.query(sql)
