"""ClickHouse must compute the remainder of a `numeric` and an integer from the value, not from its unscaled digits."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


@pytest.fixture(scope="module")
def refund_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE TABLE refunds (id int PRIMARY KEY, amount numeric(12,2) NOT NULL);
        INSERT INTO refunds VALUES (1, 500.00), (2, 37.00), (3, 19.99);
    """)
    shared_cluster.tier()
    return shared_cluster


def assert_equal_refunds(cluster: Cluster, condition: str) -> None:
    expected_rows = cluster.query(f"SELECT * FROM refunds WHERE {condition} ORDER BY id")
    with attach_engine(cluster, "clickhouse") as reader:
        assert sorted(reader.read_rows("refunds", condition)) == expected_rows


@pytest.mark.parametrize("condition", ["amount % 100 = 0", "amount % 1 <> 0"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_remainder_uses_scale(refund_cluster: Cluster, condition: str) -> None:
    assert_equal_refunds(refund_cluster, condition)


def test_remainder_uses_scale_control(refund_cluster: Cluster) -> None:
    assert_equal_refunds(refund_cluster, "amount % CAST(100 AS decimal(12,2)) = 0")
