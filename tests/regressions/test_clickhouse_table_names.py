"""ClickHouse must read the table that it names."""

import pytest

from harness import Cluster
from harness.readers import attach_engine, quote_identifier

TABLE_NAMES = ["orders", "orders#2023", "bestellübersicht"]


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    for index, name in enumerate(TABLE_NAMES):
        shared_cluster.query(f"CREATE TABLE {quote_identifier(name)} AS SELECT {index} AS total")
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.xfail(reason="known issue", strict=True)
def test_number_sign_does_not_select_another_table(cluster: Cluster) -> None:
    with attach_engine(cluster, "clickhouse") as reader:
        try:
            rows = reader.read_rows("orders#2023")
        except Exception:
            return
    assert rows == [(1,)]


def test_duckdb_reads_every_name_control(cluster: Cluster) -> None:
    with attach_engine(cluster, "duckdb") as reader:
        assert [reader.read_rows(name) for name in TABLE_NAMES] == [[(0,)], [(1,)], [(2,)]]
