"""GROUP BY, DISTINCT and ORDER BY must keep every key, also above a join with a grouped subquery."""

import pytest

from harness import Cluster

PREFIX = """WITH cohorts AS ({cohorts}),
            monthly AS (SELECT cohorts.customer_id, first_order_at, date_trunc('month', placed_at) AS month,
                               sum(total) AS revenue
                        FROM cohorts JOIN orders ON orders.customer_id = cohorts.customer_id GROUP BY 1, 2, 3) """
GROUPED_COHORTS = "SELECT customer_id, min(placed_at) AS first_order_at FROM orders GROUP BY 1"
STORED_COHORTS = "SELECT * FROM first_orders"
REPORTS = {
    "yearly_revenue_per_customer": """SELECT count(*), round(avg(revenue), 2) FROM
        (SELECT sum(revenue) AS revenue FROM monthly GROUP BY customer_id, date_trunc('year', month)) AS yearly""",
    "active_months": "SELECT count(*) FROM (SELECT DISTINCT customer_id, month FROM monthly) AS active",
    "last_months": "SELECT customer_id, month, revenue FROM monthly ORDER BY customer_id, month DESC LIMIT 3",
}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        f"""CREATE TABLE orders (id int PRIMARY KEY, customer_id int, placed_at timestamp, total numeric(12,2));
            INSERT INTO orders SELECT n, n % 10, date '2022-01-01' + n, 10 FROM generate_series(0, 999) n;
            CREATE TABLE first_orders AS {GROUPED_COHORTS}"""
    )
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize("name", REPORTS)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_report_on_grouped_cohorts(cluster: Cluster, name: str) -> None:
    sql = PREFIX.format(cohorts=GROUPED_COHORTS) + REPORTS[name]
    assert cluster.query(sql, "query-server") == cluster.query(sql)


@pytest.mark.parametrize("name", REPORTS)
def test_report_on_stored_cohorts_control(cluster: Cluster, name: str) -> None:
    sql = PREFIX.format(cohorts=STORED_COHORTS) + REPORTS[name]
    assert cluster.query(sql, "query-server") == cluster.query(sql)
