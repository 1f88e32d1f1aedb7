"""A report on one partition reads the deletes of that partition only."""

import pytest

from harness import Cluster
from harness.history import SMALL_TOPOLOGY, list_files

PARTITION_COUNT = 20
ROWS_PER_PARTITION = 200
MAX_GET_COUNT = 12


@pytest.fixture(scope="module")
def refunded_cluster(start_shared_cluster) -> Cluster:
    """Each partition has two data files, and one delete file for both."""
    cluster = start_shared_cluster({"settings.fold_interval_ms": 3_600_000}, **SMALL_TOPOLOGY)
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE orders (id bigint PRIMARY KEY, refunded int) PARTITION BY RANGE (id)")
        for index in range(PARTITION_COUNT):
            start, end = index * ROWS_PER_PARTITION, (index + 1) * ROWS_PER_PARTITION
            connection.execute(f"CREATE TABLE orders_{index} PARTITION OF orders FOR VALUES FROM ({start}) TO ({end})")
        ids = f"generate_series(0, {PARTITION_COUNT * ROWS_PER_PARTITION - 1})"
        for half in (0, 1):
            connection.execute(
                f"INSERT INTO orders SELECT id, 0 FROM {ids} id WHERE id * 2 / {ROWS_PER_PARTITION} % 2 = {half}"
            )
            cluster.tier()
        connection.execute("UPDATE orders SET refunded = 1 WHERE id % 100 = 0")
    cluster.run_command("tier", "--compact")
    assert [file["kind"] for file in list_files(cluster, "--table", "orders_0")].count("deletes") == 1
    return cluster


def count_gets(cluster: Cluster) -> int:
    return int(cluster.get_object_store_statistics()["GET"]["request_count"])


DUCKDB_XFAIL = pytest.mark.xfail(reason="other: DuckDB reads the delete files of all partitions for a report on one")


@pytest.mark.parametrize("engine", [pytest.param("duckdb", marks=DUCKDB_XFAIL), "query-server"])
def test_report_reads_few_delete_files(refunded_cluster: Cluster, engine) -> None:
    old_get_count = count_gets(refunded_cluster)
    assert refunded_cluster.query("SELECT sum(refunded) FROM orders WHERE id < 100", engine) == [(1,)]
    assert count_gets(refunded_cluster) - old_get_count <= MAX_GET_COUNT
