"""After the precision of a `numeric` is raised, an engine must filter the older files."""

from pathlib import Path

import pytest

from harness import Cluster
from harness.readers import attach_engine
from harness.trino_server import start_trino

PRECISIONS = {"widened": (12, 20), "rewritten": (12, 20), "narrow": (8, 14), "wide": (19, 38)}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    for table, (old_precision, new_precision) in PRECISIONS.items():
        shared_cluster.query(
            f"""CREATE TABLE {table} (id int PRIMARY KEY, total numeric({old_precision},2));
                INSERT INTO {table} SELECT n, n FROM generate_series(1, 100) n"""
        )
        shared_cluster.tier()
        shared_cluster.query(f"ALTER TABLE {table} ALTER total TYPE numeric({new_precision},2)")
    shared_cluster.query("VACUUM FULL rewritten")
    shared_cluster.tier()
    return shared_cluster


@pytest.fixture(scope="module")
def count_in_trino(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory):
    directory: Path = tmp_path_factory.mktemp("trino")
    with start_trino(directory, cluster.run_command("connect", "trino", "--object-store-key")) as trino:
        schema = trino.query("SHOW SCHEMAS LIKE 'public_at_%'")[0][0]
        yield lambda table: trino.query(f"SELECT count(*) FROM {table} WHERE total > 10.00", schema)[0][0]


def count_in_pyiceberg(cluster: Cluster, table: str) -> int:
    with attach_engine(cluster, "pyiceberg") as reader:
        return len(reader.read_rows(table, "total < 50000000000.00"))


def test_trino_filter(count_in_trino) -> None:
    assert count_in_trino("widened") == 90


def test_trino_filter_after_widening_of_a_wide_column(count_in_trino) -> None:
    assert count_in_trino("wide") == 90


def test_pyiceberg_filter(cluster: Cluster) -> None:
    assert [count_in_pyiceberg(cluster, table) for table in ("widened", "narrow")] == [100, 100]


def test_rewritten_table_control(cluster: Cluster, count_in_trino) -> None:
    assert (count_in_trino("rewritten"), count_in_pyiceberg(cluster, "rewritten")) == (90, 100)
