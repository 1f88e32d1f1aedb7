"""PyIceberg must read a cluster with any accepted `object_store.prefix`. It takes `#` for the start of a fragment."""

from harness.readers import CATALOG_ENGINES, attach_engine


def check_read(start_cluster, prefix: str) -> None:
    cluster = start_cluster({"object_store.prefix": prefix}, computes=1)
    cluster.query("CREATE TABLE orders AS SELECT generate_series(1, 2) AS id")
    cluster.tier()
    cluster.query("DELETE FROM orders WHERE id = 2")
    cluster.tier()
    for engine in CATALOG_ENGINES:
        with attach_engine(cluster, engine) as reader:
            assert reader.read_rows("orders") == [(1,)]


def test_pyiceberg_reads_a_prefix_with_a_number_sign(start_cluster):
    check_read(start_cluster, "shop#1")


def test_pyiceberg_reads_a_prefix_control(start_cluster):
    check_read(start_cluster, "shop-1")
