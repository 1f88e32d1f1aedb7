"""LIKE has each engine's own escape character and wildcards, through the catalog as on plain Parquet."""

from pathlib import Path

import pytest

from harness import Cluster
from harness.parquet_control import attach_pyiceberg_with_control, attach_trino_with_control, attach_with_control

CREATE_TABLE = "CREATE TABLE coupons (code) AS VALUES ('new_year'), ('newcomer')"
QUERY = r"SELECT code FROM coupons WHERE code LIKE 'new\_%'"
EXPLICIT_QUERY = rf"{QUERY} ESCAPE '\'"


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(CREATE_TABLE)
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize(
    ("engine_name", "portable_query"),
    [("duckdb", EXPLICIT_QUERY), ("polars", "SELECT code FROM coupons WHERE starts_with(code, 'new_')")],
)
def test_backslash_equals_control(cluster: Cluster, engine_name: str, portable_query: str) -> None:
    with attach_with_control(cluster, engine_name, "coupons") as engine:
        engine.assert_dialect_differs(QUERY)
        engine.assert_equals_postgres(portable_query, QUERY)


def test_backslash_in_trino_equals_control(cluster: Cluster, tmp_path: Path) -> None:
    with attach_trino_with_control(cluster, tmp_path, CREATE_TABLE) as engine:
        engine.assert_dialect_differs(QUERY)
        engine.assert_equals_postgres(EXPLICIT_QUERY)


def test_backslash_and_underscore_in_pyiceberg_equal_control(cluster: Cluster) -> None:
    with attach_pyiceberg_with_control(cluster, "coupons") as compare_filter:
        assert compare_filter(r"code LIKE 'new\_%'") == []
        assert compare_filter("code LIKE 'new_o%'") == []
        assert compare_filter("code LIKE 'new_%'") == [("new_year",)]


def test_clickhouse_and_query_server_have_default_escape(cluster: Cluster) -> None:
    assert cluster.query(QUERY, "query-server") == [("new_year",)]
    with attach_with_control(cluster, "clickhouse", "coupons") as engine:
        engine.assert_equals_postgres(QUERY)
