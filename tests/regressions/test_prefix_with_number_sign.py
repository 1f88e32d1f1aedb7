"""PyIceberg must read a cluster with any accepted `object_store.prefix`. It takes `#` for the start of a fragment."""

import pytest

from harness.readers import attach_engine


def check_read(start_cluster, prefix: str) -> None:
    cluster = start_cluster({"object_store.prefix": prefix}, computes=1)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    with attach_engine(cluster, "pyiceberg") as reader:
        assert reader.read_rows("orders") == [(1,)]


@pytest.mark.xfail(reason="known issue", strict=True)
def test_pyiceberg_reads_a_prefix_with_a_number_sign(start_cluster):
    check_read(start_cluster, "shop#1")


def test_pyiceberg_reads_a_prefix_control(start_cluster):
    check_read(start_cluster, "shop-1")
