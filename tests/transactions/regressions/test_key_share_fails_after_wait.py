"""A REPEATABLE READ foreign key check must pass if it has only waited for a lock, and no parent key has changed."""

from harness.sessions import get_summary, open_sessions


def insert_order(cluster, is_waiting: bool) -> str:
    with open_sessions(cluster, 0, 1) as (inserter, other):
        inserter.run_checked(
            """CREATE TABLE customers (id int PRIMARY KEY, name text); INSERT INTO customers VALUES (1, 'a');
               CREATE TABLE orders (customer_id int REFERENCES customers)"""
        )
        inserter.run_checked("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM orders")
        other.run_checked("UPDATE customers SET name = 'b'")
        other.run_checked("BEGIN; SELECT FROM customers FOR UPDATE")
        future = inserter.start_blocked("INSERT INTO orders VALUES (1)") if is_waiting else None
        other.run_checked("COMMIT")
        return get_summary(future or inserter.start("INSERT INTO orders VALUES (1)"))


def test_foreign_key_check_passes_after_a_wait(shared_cluster):
    assert insert_order(shared_cluster, True) == "INSERT 0 1"


def test_foreign_key_check_passes_without_a_wait_control(shared_cluster):
    assert insert_order(shared_cluster, False) == "INSERT 0 1"
