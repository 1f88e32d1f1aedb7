"""The printed settings must work in a DuckDB that has opened a database file, which has no catalog `memory`."""

import importlib.resources
from pathlib import Path

import duckdb
import pytest

from harness import Cluster
from harness.engines import quote_literal

QUERY = "SELECT code FROM waterline.public.coupons WHERE code LIKE '%year'"


@pytest.fixture(scope="module")
def settings(start_shared_cluster) -> str:
    cluster: Cluster = start_shared_cluster(computes=1)
    cluster.query("CREATE TABLE coupons AS SELECT unnest('{new_year, newcomer}'::text[]) AS code")
    cluster.tier()
    return cluster.run_command("connect", "duckdb")


def check_query(settings: str, database: str, is_read_only: bool) -> None:
    with duckdb.connect(database, is_read_only, {"autoinstall_known_extensions": False}) as connection:
        for name in ("httpfs", "avro", "iceberg"):
            package = importlib.resources.files(f"duckdb_extension_{name}")
            path = package / "extensions" / f"v{duckdb.__version__}" / f"{name}.duckdb_extension"
            connection.execute(f"LOAD {quote_literal(str(path))}")
        connection.execute(settings)
        assert connection.execute(QUERY).fetchall() == [("new_year",)]


@pytest.mark.parametrize("is_read_only", [False, True])
def test_file_database(settings: str, tmp_path: Path, is_read_only: bool) -> None:
    database = str(tmp_path / "reports.duckdb")
    duckdb.connect(database).close()
    check_query(settings, database, is_read_only)


def test_memory_database_control(settings: str) -> None:
    check_query(settings, ":memory:", is_read_only=False)
