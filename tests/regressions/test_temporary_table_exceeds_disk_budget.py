"""Temporary tables count toward the `disk_budget` of a compute node."""

import contextlib

import psycopg
import pytest

from harness import Cluster

MIB = 1 << 20
DISK_BUDGET_BYTES = 64 * MIB
ROWS_QUERY = "SELECT repeat(md5(i::text), 30) AS payload FROM generate_series(1, 1000) AS a, generate_series(1, 250) i"


@pytest.fixture(scope="module")
def small_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"compute.disk_budget": DISK_BUDGET_BYTES}, computes=1)


def measure_directory(cluster: Cluster) -> int:
    return sum(path.stat().st_size for path in (cluster.directory / "compute-0").rglob("*") if path.is_file())


@pytest.mark.xfail(reason="known issue", strict=True)
def test_temporary_table_stays_within_the_budget(small_cluster):
    initial_bytes = measure_directory(small_cluster)
    with small_cluster.connect_postgres() as connection:
        with contextlib.suppress(psycopg.errors.DiskFull, psycopg.errors.ConfigurationLimitExceeded):
            connection.execute(f"CREATE TEMPORARY TABLE report AS {ROWS_QUERY}")
        assert measure_directory(small_cluster) - initial_bytes <= DISK_BUDGET_BYTES


def test_temporary_file_stays_within_the_budget_control(small_cluster):
    with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
        small_cluster.query(f"WITH report AS MATERIALIZED ({ROWS_QUERY}) SELECT count(payload) FROM report")
