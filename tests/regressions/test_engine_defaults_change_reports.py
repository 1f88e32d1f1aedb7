"""With the printed settings, DuckDB and ClickHouse must give PostgreSQL's answer wherever one of their settings can."""

import re

import pytest

from harness import Cluster
from harness.readers import attach_engine

# The engine, the setting that gives PostgreSQL's answer, and the query.
CASES = [
    ("duckdb", "integer_division = true", "SELECT sum(cents / 100) FROM orders"),
    (
        "duckdb",
        "default_null_order = 'nulls_last_on_asc_first_on_desc'",
        "SELECT id FROM orders ORDER BY region DESC, id LIMIT 1",
    ),
    (
        "clickhouse",
        "join_use_nulls = 1",
        """SELECT o.id FROM orders AS o
           LEFT JOIN (SELECT order_id, count(*) AS refund_count FROM refunds GROUP BY order_id) AS r
           ON r.order_id = o.id WHERE r.refund_count IS NULL""",
    ),
    ("clickhouse", "except_default_mode = 'DISTINCT'", "SELECT region FROM orders EXCEPT SELECT NULL"),
    ("clickhouse", "prefer_column_name_to_alias = 1", "SELECT cents * 2 AS cents FROM orders WHERE cents > 300"),
    (
        "clickhouse",
        "intersect_default_mode = 'DISTINCT'",
        "SELECT region FROM orders INTERSECT SELECT region FROM orders WHERE id < 3",
    ),
    ("clickhouse", "union_default_mode = 'DISTINCT'", "SELECT id FROM orders UNION SELECT order_id FROM refunds"),
    (
        "clickhouse",
        "group_by_use_nulls = 1",
        """SELECT total FROM (SELECT coalesce(region, '') AS name, sum(cents) AS total FROM orders
           GROUP BY ROLLUP (name)) WHERE name IS NULL""",
    ),
    (
        "clickhouse",
        "aggregate_functions_null_for_empty = 1",
        "SELECT min(coalesce(cents, 1)), count(*), count(DISTINCT id) FROM orders WHERE id > 3",
    ),
    ("clickhouse", "cast_keep_nullable = 1", "SELECT id, CAST(nullif(cents, 199) AS bigint) FROM orders"),
]
# The settings that are not printed, each with the queries that it would make wrong.
HARMFUL_SETTINGS = {
    "integer_division = true": [
        "SELECT sum(cents::bigint) / count(*) FROM orders WHERE id < 3",
        "SELECT ceil(extract(month FROM date '2024-04-01') / 3)",
    ],
    "prefer_column_name_to_alias = 1": ["SELECT -cents AS cents FROM orders ORDER BY cents LIMIT 1"],
}
for_each_case = pytest.mark.parametrize(("engine", "setting", "sql"), CASES, ids=[case[1].split()[0] for case in CASES])


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(
        """CREATE TABLE orders (id, cents, region) AS VALUES (1, 199, 'eu'), (2, 250, 'eu'), (3, 999, NULL);
           CREATE TABLE refunds AS SELECT 1 AS order_id"""
    )
    shared_cluster.tier()
    return shared_cluster


def check_report(cluster: Cluster, engine: str, sql: str, setting: str | None) -> None:
    with attach_engine(cluster, engine) as reader:
        statement = re.sub(r"\b(orders|refunds)\b", lambda match: reader.format_table_name(match[0]), sql)
        if setting and engine == "duckdb":
            reader.execute_sql(f"SET {setting}")
        elif setting:
            statement += f" SETTINGS {setting}"
        assert sorted(reader.execute_sql(statement)) == sorted(cluster.query(sql))


@for_each_case
def test_printed_settings(
    cluster: Cluster, engine: str, setting: str, sql: str, request: pytest.FixtureRequest
) -> None:
    if setting in HARMFUL_SETTINGS:
        request.applymarker(pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError))
    check_report(cluster, engine, sql, None)


@for_each_case
def test_added_setting_control(cluster: Cluster, engine: str, setting: str, sql: str) -> None:
    check_report(cluster, engine, sql, setting)


@pytest.mark.parametrize(
    ("engine", "setting", "sql"),
    [(engine, setting, sql) for engine, setting, _ in CASES for sql in HARMFUL_SETTINGS.get(setting, [])],
)
def test_harmful_setting_is_omitted(cluster: Cluster, engine: str, setting: str, sql: str) -> None:
    check_report(cluster, engine, sql, None)
    with pytest.raises(AssertionError):
        check_report(cluster, engine, sql, setting)
