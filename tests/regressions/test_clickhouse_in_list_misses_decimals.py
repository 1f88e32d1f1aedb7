"""ClickHouse must select the same amounts by `IN` as PostgreSQL does."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.readers import attach_engine


@pytest.fixture(scope="module")
def compare_filter(shared_cluster: Cluster) -> Iterator:
    shared_cluster.query(
        """CREATE TABLE refunds (id int PRIMARY KEY, amount numeric(12,2));
           INSERT INTO refunds VALUES (1, 19.99), (2, 4.35), (3, 9.99), (4, 19.98), (5, 4.34)"""
    )
    shared_cluster.tier()
    with attach_engine(shared_cluster, "clickhouse") as reader:

        def compare_rows(condition: str) -> None:
            expected = shared_cluster.query(f"SELECT * FROM refunds WHERE {condition} ORDER BY id")
            assert sorted(reader.read_rows("refunds", condition)) == expected

        yield compare_rows


@pytest.mark.parametrize("operator", ["IN", "NOT IN"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_list_of_decimal_constants(compare_filter, operator: str) -> None:
    compare_filter(f"amount {operator} (19.99, 4.35, 9.99)")


def test_equalities_and_quoted_constants_control(compare_filter) -> None:
    compare_filter("amount = 19.99 OR amount = 4.35 OR amount = 9.99")
    compare_filter("amount IN ('19.99', '4.35', '9.99')")
