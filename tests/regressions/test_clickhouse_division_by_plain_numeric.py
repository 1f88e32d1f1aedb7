"""A quotient with a plain `numeric` divisor must be right in ClickHouse, or fail."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


def compare_quotient(cluster: Cluster, table: str, rate_type: str) -> None:
    cluster.query(f"CREATE TABLE {table} (id int PRIMARY KEY, rate {rate_type}); INSERT INTO {table} VALUES (1, 0.19)")
    cluster.tier()
    [(expected,)] = cluster.query(f"SELECT 1 / rate FROM {table}")
    with attach_engine(cluster, "clickhouse") as reader:
        try:
            [(actual,)] = reader.execute_sql(f"SELECT 1 / rate FROM {reader.format_table_name(table)}")
        except Exception as error:
            assert rate_type == "numeric" and "overflow" in str(error).lower()
            return
    assert float(actual) == pytest.approx(float(expected), rel=1e-4)


@pytest.mark.xfail(reason="known issue", strict=True)
def test_plain_numeric_divisor(shared_cluster: Cluster) -> None:
    compare_quotient(shared_cluster, "rates", "numeric")


def test_bounded_numeric_divisor_control(shared_cluster: Cluster) -> None:
    compare_quotient(shared_cluster, "bounded_rates", "numeric(20,6)")
