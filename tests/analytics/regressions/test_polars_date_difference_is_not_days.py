"""Polars compares a difference of dates as microseconds, through the catalog as on plain Parquet."""

from collections.abc import Iterator

import pytest

from harness import Cluster
from harness.parquet_control import ControlledEngine, attach_with_control


@pytest.fixture(scope="module")
def engine(shared_cluster: Cluster) -> Iterator[ControlledEngine]:
    shared_cluster.query("""
        CREATE TABLE invoices (id int PRIMARY KEY, issued_on date NOT NULL, paid_on date NOT NULL);
        INSERT INTO invoices VALUES (1, '2023-03-01', '2023-03-02'), (2, '2023-03-01', '2023-06-01');
    """)
    shared_cluster.tier()
    with attach_with_control(shared_cluster, "polars", "invoices") as engine:
        yield engine


@pytest.mark.parametrize("operator", [">", "<="])
def test_date_difference_equals_control(engine: ControlledEngine, operator: str) -> None:
    engine.assert_dialect_differs(f"SELECT * FROM invoices WHERE paid_on - issued_on {operator} 30 ORDER BY id")


def test_interval_equals_postgres(engine: ControlledEngine) -> None:
    engine.assert_equals_postgres("SELECT * FROM invoices WHERE paid_on > issued_on + INTERVAL '30 days' ORDER BY id")
