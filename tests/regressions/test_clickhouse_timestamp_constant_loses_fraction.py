"""ClickHouse must keep the fractional seconds of a timestamp constant that bounds a reporting period."""

import pytest

from harness import Cluster
from harness.readers import SqlReader, attach_engine

PERIOD_END = "'2023-03-31 23:59:59.999999'"


@pytest.fixture(scope="module")
def order_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE TABLE orders (id int PRIMARY KEY, created_at timestamptz NOT NULL);
        INSERT INTO orders VALUES (1, '2023-03-15'), (2, '2023-03-31 23:59:59.5'), (3, '2023-04-01');
    """)
    shared_cluster.tier()
    return shared_cluster


def assert_equal_orders(cluster: Cluster, upper_bound: str) -> None:
    sql = f"SELECT id FROM {{}} WHERE created_at <= {upper_bound} ORDER BY id"
    with attach_engine(cluster, "clickhouse") as reader:
        assert isinstance(reader, SqlReader)
        assert reader.execute_sql(sql.format(reader.format_table_name("orders"))) == cluster.query(sql.format("orders"))


@pytest.mark.parametrize("upper_bound", [f"TIMESTAMP {PERIOD_END}", f"{PERIOD_END}::timestamp"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_period_includes_last_second(order_cluster: Cluster, upper_bound: str) -> None:
    assert_equal_orders(order_cluster, upper_bound)


def test_period_includes_last_second_control(order_cluster: Cluster) -> None:
    assert_equal_orders(order_cluster, PERIOD_END)
