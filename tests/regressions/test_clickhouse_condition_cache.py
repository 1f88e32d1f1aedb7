"""A ClickHouse server that has filtered a file must filter it correctly after a schema change."""

from collections.abc import Callable
from typing import Any

import pytest

from harness import Cluster
from harness.clickhouse_process import start_clickhouse

CACHE_OFF = "SET use_query_condition_cache = 0;"
CHANGES = {
    "swap": "ALTER TABLE {0} RENAME status TO old_status; ALTER TABLE {0} RENAME new_status TO status",
    "recreate": "ALTER TABLE {0} DROP status; ALTER TABLE {0} ADD status int DEFAULT 3",
}


def create_orders(cluster: Cluster, table: str) -> None:
    cluster.query(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, status int, new_status int);
            INSERT INTO {table} SELECT n, n % 2 * 2 + n % 3 * 4, 3 FROM generate_series(1, 1000) n"""
    )
    cluster.tier()


def count_rows(run_query: Callable[[str], Any], table: str, condition: str) -> int:
    return int(run_query(f"SELECT count(*) AS n FROM {table} WHERE {condition}")["n"][0].as_py())


def count_after_change(cluster: Cluster, table: str, change: str, extra_settings: str) -> int:
    create_orders(cluster, table)
    settings = cluster.run_command("connect", "clickhouse")
    with start_clickhouse(settings + extra_settings) as run_query:
        assert count_rows(run_query, f'waterline."public.{table}"', "status = 3") == 0
        cluster.query(CHANGES[change].format(table))
        cluster.tier()
        for statement in (settings + extra_settings).split(";")[:-1]:
            run_query(statement)
        assert count_rows(run_query, f'waterline."public.{table}"', "true") == 1000
        return count_rows(run_query, f'waterline."public.{table}"', "status = 3")


@pytest.mark.parametrize("change", CHANGES)
def test_filter_after_schema_change(shared_cluster: Cluster, change: str) -> None:
    assert count_after_change(shared_cluster, f"cached_{change}", change, "") == 1000


@pytest.mark.parametrize("change", CHANGES)
def test_schema_change_without_cache_control(shared_cluster: Cluster, change: str) -> None:
    assert count_after_change(shared_cluster, f"uncached_{change}", change, CACHE_OFF) == 1000
