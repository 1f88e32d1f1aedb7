"""`waterline connect` leaves each engine's defaults, so a report has the result that it has on plain Parquet."""

import pytest

from harness import Cluster
from harness.parquet_control import attach_with_control

INTEGER_DIVISION = "SELECT sum(cents / 100) AS units FROM orders"
# Each query differs from PostgreSQL's result unless the engine has the setting.
DUCKDB_QUERIES = {
    "integer_division = true": INTEGER_DIVISION,
    "default_null_order = 'nulls_last_on_asc_first_on_desc'": "SELECT id FROM orders ORDER BY region DESC, id LIMIT 1",
}
CLICKHOUSE_QUERIES = {
    "join_use_nulls = 1": """SELECT o.id FROM orders AS o
        LEFT JOIN (SELECT order_id, count(*) AS refund_count FROM refunds GROUP BY order_id) AS r
        ON r.order_id = o.id WHERE r.refund_count IS NULL ORDER BY o.id""",
    "prefer_column_name_to_alias = 1": "SELECT cents * 2 AS cents FROM orders WHERE cents > 300 ORDER BY id",
    "except_default_mode = 'DISTINCT'": "SELECT region FROM orders EXCEPT SELECT NULL",
    "intersect_default_mode = 'DISTINCT'": "SELECT region FROM orders INTERSECT SELECT region FROM orders WHERE id < 3",
    "group_by_use_nulls = 1": """SELECT total FROM (SELECT coalesce(region, '') AS name, sum(cents) AS total FROM orders
        GROUP BY ROLLUP (name)) WHERE name IS NULL""",
    "aggregate_functions_null_for_empty = 1": "SELECT min(coalesce(cents, 1)), count(*) FROM orders WHERE id > 3",
}


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE orders (id, cents, region) AS VALUES (1, 199, 'eu'), (2, 250, 'eu'), (3, 999, NULL);
           CREATE TABLE refunds AS SELECT 1 AS order_id"""
    )
    shared_cluster.tier()
    return shared_cluster


@pytest.mark.parametrize("engine_name", ["clickhouse", "polars"])
def test_integer_division_equals_control(cluster: Cluster, engine_name: str) -> None:
    with attach_with_control(cluster, engine_name, "orders") as engine:
        engine.assert_dialect_differs(INTEGER_DIVISION)


def test_duckdb_defaults_equal_control(cluster: Cluster) -> None:
    with attach_with_control(cluster, "duckdb", "orders") as engine:
        for setting, sql in DUCKDB_QUERIES.items():
            engine.assert_dialect_differs(sql)
            engine.assert_equals_control(f"SET {setting}")
            engine.assert_equals_postgres(sql)


def test_clickhouse_defaults_equal_control(cluster: Cluster) -> None:
    with attach_with_control(cluster, "clickhouse", "orders", "refunds") as engine:
        for setting, sql in CLICKHOUSE_QUERIES.items():
            engine.assert_dialect_differs(sql)
            engine.assert_equals_postgres(f"{sql} SETTINGS {setting}", sql)
