"""An offloaded query fails with XX000 if a call has a positional column and named constants."""

from datetime import date

import pytest

from harness import Cluster

SETUP = """
CREATE TABLE sales (id bigint PRIMARY KEY, year int, month int, amount int);
INSERT INTO sales SELECT n, 2024, 1 + n % 2, 1 FROM generate_series(1, 200000) n;
ANALYZE sales
"""
MONTHLY_REVENUE = "SELECT {expression}, sum(amount) FROM sales GROUP BY 1 ORDER BY 1"
EXPECTED_ROWS = [(date(2024, 1, 1), 100_000), (date(2024, 2, 1), 100_000)]


@pytest.fixture(scope="module")
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query(SETUP)
    return shared_cluster


def fetch_outcome(cluster: Cluster, expression: str, settings: str = "") -> object:
    with cluster.connect_postgres() as connection:
        connection.execute(settings)
        try:
            return connection.execute(MONTHLY_REVENUE.format(expression=expression)).fetchall()
        except connection.Error as error:
            return f"{error.sqlstate}: {error}"


def test_named_constant_argument(cluster: Cluster) -> None:
    assert fetch_outcome(cluster, "make_date(year, month, day => 1)") == EXPECTED_ROWS


def test_positional_constant_argument_control(cluster: Cluster) -> None:
    assert fetch_outcome(cluster, "make_date(year, month, 1)") == EXPECTED_ROWS


def test_named_argument_without_offload_control(cluster: Cluster) -> None:
    settings = "SET waterline.enable_offload = off"
    assert fetch_outcome(cluster, "make_date(year, month, day => 1)", settings) == EXPECTED_ROWS


def test_named_arguments_in_another_order(cluster: Cluster) -> None:
    assert fetch_outcome(cluster, "make_date(year, day => 1, month => 2)") == [(date(2024, 2, 1), 200_000)]
