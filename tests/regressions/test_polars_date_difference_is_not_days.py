"""Polars must compare the difference of two dates with an integer as days, as in a report of overdue invoices."""

import pytest

from harness import Cluster
from harness.readers import attach_engine


@pytest.fixture(scope="module")
def invoice_cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.query("""
        CREATE TABLE invoices (id int PRIMARY KEY, issued_on date NOT NULL, paid_on date NOT NULL);
        INSERT INTO invoices VALUES (1, '2023-03-01', '2023-03-02'), (2, '2023-03-01', '2023-06-01');
    """)
    shared_cluster.tier()
    return shared_cluster


def assert_equal_invoices(cluster: Cluster, condition: str) -> None:
    expected_rows = cluster.query(f"SELECT * FROM invoices WHERE {condition} ORDER BY id")
    with attach_engine(cluster, "polars") as reader:
        assert sorted(reader.read_rows("invoices", condition)) == expected_rows


@pytest.mark.parametrize("condition", ["paid_on - issued_on > 30", "paid_on - issued_on <= 30"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_date_difference_counts_days(invoice_cluster: Cluster, condition: str) -> None:
    assert_equal_invoices(invoice_cluster, condition)


def test_date_difference_counts_days_control(invoice_cluster: Cluster) -> None:
    assert_equal_invoices(invoice_cluster, "paid_on > issued_on + INTERVAL '30 days'")
