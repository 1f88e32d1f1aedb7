"""A LATERAL subquery sees every earlier item of FROM. The query server must bind it so, or name it as unsupported."""

from contextlib import suppress

import adbc_driver_manager
import pytest

from harness import Cluster

SCHEMA = """
CREATE TABLE regions (id int PRIMARY KEY);
CREATE TABLE products (id int PRIMARY KEY);
CREATE TABLE sales (id int PRIMARY KEY, region_id int, product_id int, amount int);
INSERT INTO regions VALUES (1), (2);
INSERT INTO products VALUES (7);
INSERT INTO sales VALUES (1, 1, 7, 30), (2, 1, 7, 12)"""
QUERY = """
SELECT regions.id, totals.revenue FROM regions {separator} products LEFT JOIN LATERAL (
    SELECT sum(amount) AS revenue FROM sales WHERE region_id = regions.id AND product_id = products.id
) AS totals ON true ORDER BY 1"""
EXPECTED_ROWS = [(1, 42), (2, None)]


@pytest.fixture(scope="module")
def sales_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SCHEMA)
    return shared_cluster


def test_lateral_join_after_comma(sales_cluster: Cluster) -> None:
    query = QUERY.format(separator=",")
    assert sales_cluster.query(query) == EXPECTED_ROWS
    with suppress(adbc_driver_manager.NotSupportedError):
        assert sales_cluster.query(query, "query-server") == EXPECTED_ROWS


def test_lateral_join_after_cross_join_control(sales_cluster: Cluster) -> None:
    assert sales_cluster.query(QUERY.format(separator="CROSS JOIN"), "query-server") == EXPECTED_ROWS
