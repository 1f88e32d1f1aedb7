"""A quotient whose divisor is the product of two plain `numeric` columns must be right in ClickHouse."""

import pytest

from harness import Cluster
from harness.readers import RESCALING_SETTINGS, attach_engine


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(RESCALING_SETTINGS, computes=1)


def test_product_as_divisor(shared_cluster: Cluster) -> None:
    shared_cluster.query("CREATE TABLE lines AS SELECT 0.5 AS price, 4.0 AS quantity")
    shared_cluster.tier()
    with attach_engine(shared_cluster, "clickhouse") as reader:
        assert reader.execute_sql('SELECT 6 / (price * quantity) FROM waterline."public.lines"') == [(3,)]
