"""A quotient with a plain `numeric` divisor must be right in ClickHouse."""

import pytest

from harness import Cluster
from harness.readers import RESCALING_SETTINGS, attach_engine


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster(RESCALING_SETTINGS, computes=1)


def compare_quotient(cluster: Cluster, table: str, rate_type: str, expression: str = "1 / rate") -> None:
    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, rate {rate_type}); INSERT INTO {table} VALUES (1, 0.19)")
    cluster.tier()
    [(expected,)] = cluster.query(f"SELECT {expression} FROM {table}")
    with attach_engine(cluster, "clickhouse") as reader:
        for condition in ("", "WHERE rate > 0.1"):
            [(actual,)] = reader.execute_sql(f"SELECT {expression} FROM {reader.format_table_name(table)} {condition}")
            assert float(actual) == pytest.approx(float(expected), rel=1e-4)


def test_plain_numeric_divisor(shared_cluster: Cluster) -> None:
    compare_quotient(shared_cluster, "rates", "numeric")


def test_bounded_numeric_divisor_control(shared_cluster: Cluster) -> None:
    compare_quotient(shared_cluster, "bounded_rates", "numeric(20,6)")


@pytest.mark.parametrize(
    ("table", "rate_type", "expression"),
    [
        ("tokens", "numeric(38,18)", "1000000 / rate"),
        ("products", "numeric", "rate * rate"),
        ("shares", "numeric", "sum(rate * rate) / sum(rate)"),
        ("ratios", "numeric", "sum(rate) / sum(rate)"),
        ("fine", "numeric(38,20)", "1 / rate"),
    ],
)
def test_arithmetic_at_large_scale(shared_cluster: Cluster, table: str, rate_type: str, expression: str) -> None:
    compare_quotient(shared_cluster, table, rate_type, expression)
