"""The output of `waterline connect` must not change how ClickHouse treats NULL."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("""
        CREATE TABLE orders (id, region) AS VALUES (1, 'eu'), (2, 'eu'), (3, 'us');
        CREATE TABLE refunds AS SELECT 1 AS order_id;
    """)
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "clickhouse", "orders", "refunds") as engine:
        yield engine


def test_comparison_with_all_of_no_rows(engine: ControlledEngine) -> None:
    engine.assert_equals_postgres(
        """SELECT region FROM orders GROUP BY region
           HAVING count(*) > ALL (SELECT count(*) FROM refunds WHERE order_id > 1 GROUP BY order_id) ORDER BY region"""
    )


def test_concat_of_unmatched_column(engine: ControlledEngine) -> None:
    engine.assert_equals_postgres(
        """SELECT o.id, concat(o.region, r.label) FROM orders AS o
           LEFT JOIN (SELECT order_id, ' (refunded)' AS label FROM refunds) AS r ON r.order_id = o.id ORDER BY o.id"""
    )
