"""The printed NULL settings must not change a ClickHouse report that matches PostgreSQL without them."""

import re

import pytest

from harness import Cluster
from harness.readers import attach_engine

# Each query has PostgreSQL's result if the setting is 0.
QUERIES = {
    "aggregate_functions_null_for_empty": """SELECT region FROM orders GROUP BY region
        HAVING count(*) > ALL (SELECT count(*) FROM refunds WHERE order_id > 1 GROUP BY order_id)""",
    "join_use_nulls": """SELECT o.id, concat(o.region, r.label) FROM orders AS o
        LEFT JOIN (SELECT order_id, ' (refunded)' AS label FROM refunds) AS r ON r.order_id = o.id""",
}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    cluster: Cluster = start_shared_cluster(computes=1)
    cluster.query(
        """CREATE TABLE orders (id, region) AS VALUES (1, 'eu'), (2, 'eu'), (3, 'us');
           CREATE TABLE refunds AS SELECT 1 AS order_id"""
    )
    cluster.tier()
    return cluster


def check_report(cluster: Cluster, sql: str, settings_clause: str) -> None:
    with attach_engine(cluster, "clickhouse") as reader:
        statement = re.sub(r"\b(orders|refunds)\b", lambda match: reader.format_table_name(match[0]), sql)
        assert sorted(reader.execute_sql(f"{statement} {settings_clause}")) == sorted(cluster.query(sql))


@pytest.mark.parametrize("setting", QUERIES)
@pytest.mark.xfail(reason="known issue", strict=True)
def test_printed_settings(cluster: Cluster, setting: str) -> None:
    check_report(cluster, QUERIES[setting], "")


@pytest.mark.parametrize("setting", QUERIES)
def test_disabled_setting_control(cluster: Cluster, setting: str) -> None:
    check_report(cluster, QUERIES[setting], f"SETTINGS {setting} = 0")
