"""As on plain Parquet, a `timestamp` must not depend on the time zone of ClickHouse's machine."""

import pytest

from harness import Cluster
from harness.readers import attach_engine

REPORT = """SELECT CAST(CAST(placed_at AS date) AS text), sum(total) FROM {table}
            WHERE placed_at >= '2024-03-01 00:00:00' GROUP BY 1 ORDER BY 1"""


def compare_report(cluster: Cluster, monkeypatch: pytest.MonkeyPatch, table: str, time_zone: str) -> None:
    cluster.query(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, placed_at timestamp, total int);
            INSERT INTO {table} VALUES
                (1, '2024-03-01 02:00', 10), (2, '2024-03-01 12:00', 20), (3, '2024-03-02 01:00', 40)"""
    )
    cluster.tier()
    monkeypatch.setenv("TZ", time_zone)
    with attach_engine(cluster, "clickhouse") as reader:
        rows = reader.execute_sql(REPORT.format(table=reader.format_table_name(table)))
    assert rows == cluster.query(REPORT.format(table=table)) == [("2024-03-01", 30), ("2024-03-02", 40)]


def test_daily_revenue_outside_utc(shared_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    compare_report(shared_cluster, monkeypatch, "orders", "America/New_York")


def test_daily_revenue_in_utc_control(shared_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    compare_report(shared_cluster, monkeypatch, "control_orders", "UTC")
