"""ClickHouse must read the table that it names."""

import pytest

from harness import Cluster
from harness.readers import attach_engine, quote_identifier

TABLE_NAMES = ["orders", "orders#2023", "bestellübersicht", "a", "a?b", "a b", "a%20b"]
EXPECTED_ROWS = [[(index,)] for index in range(len(TABLE_NAMES))]


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    for index, name in enumerate(TABLE_NAMES):
        shared_cluster.query(f"CREATE TABLE {quote_identifier(name)} AS SELECT {index} AS total")
    shared_cluster.tier()
    return shared_cluster


@pytest.fixture(scope="module")
def reader(cluster: Cluster):
    with attach_engine(cluster, "clickhouse") as reader:
        yield reader


@pytest.mark.parametrize("name", ["orders#2023", "a%20b"])
def test_name_does_not_select_another_table(reader, name: str) -> None:
    with pytest.raises(Exception, match="same request"):
        reader.read_rows(name)


def test_question_mark_is_part_of_the_name(reader) -> None:
    assert [reader.read_rows(name) for name in ("a", "a?b")] == [[(3,)], [(4,)]]


def test_percent_encoded_name_selects_its_table(reader) -> None:
    for index, name in enumerate(TABLE_NAMES):
        assert reader.read_rows("".join(f"%{byte:02X}" for byte in name.encode())) == [(index,)], name


@pytest.mark.xfail(strict=True, reason="other: ClickHouse fails on some table names unless they are percent-encoded.")
def test_clickhouse_reads_every_name(reader) -> None:
    assert [reader.read_rows(name) for name in TABLE_NAMES] == EXPECTED_ROWS


def test_duckdb_reads_every_name_control(cluster: Cluster) -> None:
    with attach_engine(cluster, "duckdb") as reader:
        assert [reader.read_rows(name) for name in TABLE_NAMES] == EXPECTED_ROWS
