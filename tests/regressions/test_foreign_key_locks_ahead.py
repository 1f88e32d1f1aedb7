"""An INSERT that waits in one foreign key check must hold no lock on the parents of its later rows."""

import pytest

from harness import Cluster
from harness.sessions import open_sessions


@pytest.mark.xfail(reason="known issue", strict=True)
def test_parents_of_later_rows_are_not_locked(shared_cluster: Cluster) -> None:
    with open_sessions(shared_cluster, 0, 1) as (inserter, other):
        other.run_checked(
            """CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 5);
               CREATE TABLE products (id int PRIMARY KEY); INSERT INTO products VALUES (1);
               CREATE TABLE lines (order_id int REFERENCES orders, product_id int REFERENCES products)"""
        )
        other.run_checked("BEGIN; SELECT FROM products FOR UPDATE")
        inserter.start_blocked("INSERT INTO lines SELECT generate_series(1, 5), 1")
        assert other.run("SELECT id FROM orders FOR UPDATE SKIP LOCKED") == "2 3 4 5"
