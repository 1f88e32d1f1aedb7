"""ClickHouse must read a cluster with any accepted `object_store.prefix`. It percent-decodes an object's key."""

import pytest

from harness.readers import attach_engine


@pytest.mark.xfail(reason="known issue", strict=True)
def test_prefix_with_percent_sign(start_cluster) -> None:
    cluster = start_cluster({"object_store.prefix": "shop%41"}, computes=1)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    with attach_engine(cluster, "clickhouse") as reader:
        assert reader.read_rows("orders") == [(1,)]
