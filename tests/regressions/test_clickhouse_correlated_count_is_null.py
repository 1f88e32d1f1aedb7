"""In ClickHouse, a correlated `count(*)` of no rows must be 0, so that a report finds the orders without a refund."""

import pytest

from harness import Cluster
from harness.readers import SqlReader, attach_engine

MATCHING_REFUNDS = "FROM {refunds} r WHERE r.order_id = o.id"


@pytest.fixture(scope="module")
def order_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE refunds (id int PRIMARY KEY, order_id int NOT NULL);
        INSERT INTO orders VALUES (1), (2), (3);
        INSERT INTO refunds VALUES (10, 2);
    """)
    shared_cluster.tier()
    return shared_cluster


def assert_equal_orders(cluster: Cluster, condition: str) -> None:
    sql = f"SELECT o.id FROM {{orders}} o WHERE {condition} ORDER BY o.id"
    expected_rows = cluster.query(sql.format(orders="orders", refunds="refunds"))
    with attach_engine(cluster, "clickhouse") as reader:
        assert isinstance(reader, SqlReader)
        table_names = {name: reader.format_table_name(name) for name in ("orders", "refunds")}
        assert reader.execute_sql(sql.format(**table_names)) == expected_rows


@pytest.mark.xfail(reason="known issue", strict=True)
def test_orders_without_refund_are_found(order_cluster: Cluster) -> None:
    assert_equal_orders(order_cluster, f"(SELECT count(*) {MATCHING_REFUNDS}) = 0")


def test_orders_without_refund_are_found_control(order_cluster: Cluster) -> None:
    assert_equal_orders(order_cluster, f"NOT EXISTS (SELECT 1 {MATCHING_REFUNDS})")
