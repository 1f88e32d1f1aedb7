"""An UPDATE of a non-key column must not conflict with a foreign key check, also after ADD COLUMN ... UNIQUE."""

from concurrent.futures import wait

import pytest

from harness.sessions import get_summary, open_sessions

ORDERS = "CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers)"
ADDED_COLUMN = f"""CREATE TABLE customers (id int PRIMARY KEY, order_count int); INSERT INTO customers VALUES (1, 0);
                   ALTER TABLE customers ADD COLUMN email text UNIQUE; {ORDERS}"""
ORIGINAL_COLUMN = f"""CREATE TABLE customers (id int PRIMARY KEY, order_count int, email text UNIQUE);
                      INSERT INTO customers VALUES (1, 0); {ORDERS}"""
UPDATE = "UPDATE customers SET order_count = order_count + 1 WHERE id = 1"


def place_two_orders(cluster, schema: str) -> str:
    """Each transaction inserts an order and then counts it. Returns the final `order_count`."""
    with open_sessions(cluster, 0, 1) as sessions:
        sessions[0].run_checked(schema)
        for order_id, session in enumerate(sessions):
            session.run_checked("BEGIN")
            session.run_checked(f"INSERT INTO orders VALUES ({order_id}, 1)")
        futures = [session.start(f"{UPDATE}; COMMIT") for session in sessions]
        wait(futures, 10)
        assert "40P01" not in [get_summary(future) for future in futures]
        return sessions[0].run("SELECT order_count FROM customers")


def insert_order_after_update(cluster, schema: str) -> str:
    with open_sessions(cluster, 0, 1) as (inserter, updater):
        inserter.run_checked(schema)
        inserter.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ")
        inserter.run_checked("SELECT FROM orders")
        updater.run_checked(UPDATE)
        return inserter.run("INSERT INTO orders VALUES (1, 1)")


@pytest.mark.xfail(reason="known issue", strict=True)
def test_orders_do_not_deadlock_after_add_column(shared_cluster):
    assert place_two_orders(shared_cluster, ADDED_COLUMN) == "2"


@pytest.mark.xfail(reason="known issue", strict=True)
def test_repeatable_read_insert_passes_after_add_column(shared_cluster):
    assert insert_order_after_update(shared_cluster, ADDED_COLUMN) == "INSERT 0 1"


def test_original_unique_column_control(shared_cluster):
    assert place_two_orders(shared_cluster, ORIGINAL_COLUMN) == "2"
    assert insert_order_after_update(shared_cluster, ORIGINAL_COLUMN) == "INSERT 0 1"
