"""A token with grants must still read a table whose partitions fit one STS session in release 39505730."""

import pytest

from harness import Cluster
from harness.readers import attach_engine

USER_SETTING = 'analytics.user=[{name = "ana", token = "token-of-the-analyst-ana", grants = [{database = "postgres"}]}]'
ENGINES = ["pyiceberg", "polars", "clickhouse"]
# With the local store's bucket name, one session of 39505730 covers 48 partitions.
PARTITION_COUNTS = {"monthly_orders": 45, "quarterly_orders": 16}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster([USER_SETTING], computes=1)
    for table, partition_count in PARTITION_COUNTS.items():
        statements = [f"CREATE TABLE {table} (period int) PARTITION BY LIST (period)"]
        statements += [
            f"CREATE TABLE {table}_{period} PARTITION OF {table} FOR VALUES IN ({period})"
            for period in range(partition_count)
        ]
        statements.append(f"INSERT INTO {table} SELECT generate_series(0, {partition_count - 1})")
        cluster.query(";".join(statements))
    cluster.tier()
    return cluster


def check_table(cluster: Cluster, engine: str, table: str) -> None:
    with attach_engine(cluster, engine, "--user", "ana") as reader:
        assert sorted(reader.read_rows(table)) == [(period,) for period in range(PARTITION_COUNTS[table])]


@pytest.mark.parametrize("engine", ENGINES)
def test_table_that_fit_one_session(cluster: Cluster, engine: str) -> None:
    check_table(cluster, engine, "monthly_orders")


@pytest.mark.parametrize("engine", ENGINES)
def test_table_with_few_partitions_control(cluster: Cluster, engine: str) -> None:
    check_table(cluster, engine, "quarterly_orders")
