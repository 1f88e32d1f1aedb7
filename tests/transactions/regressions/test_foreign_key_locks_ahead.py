"""An INSERT that waits in one foreign key check must hold no lock on the parents of its later rows."""

import pytest

from harness import Cluster
from harness.sessions import get_summary, open_sessions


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


SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 5);
    CREATE TABLE products (id int PRIMARY KEY, code int UNIQUE); INSERT INTO products SELECT id, id FROM orders;
    CREATE FUNCTION lock_product() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM FROM products WHERE id IN (NEW.id, OLD.id) FOR SHARE; RETURN OLD; END $$;
    CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE DEFERRABLE);
    CREATE INDEX ON lines (order_id)"""


@pytest.mark.parametrize("setup_sql", ["", "SET CONSTRAINTS ALL IMMEDIATE"])
@pytest.mark.parametrize(
    "ddl",
    [
        "ALTER TABLE lines ADD FOREIGN KEY (id) REFERENCES products",
        "ALTER TABLE lines ADD FOREIGN KEY (id) REFERENCES products (code)",
        "CREATE TRIGGER lock_product AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION lock_product()",
        """ALTER TABLE lines ADD FOREIGN KEY (id) REFERENCES products INITIALLY DEFERRED,
               ALTER CONSTRAINT lines_order_id_fkey INITIALLY DEFERRED""",
    ],
)
def test_wait_in_a_later_row_holds_only_earlier_parents(shared_cluster: Cluster, ddl: str, setup_sql: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (inserter, other):
        other.run_checked(f"{SCHEMA}; {ddl}")
        other.run_checked("BEGIN; SELECT FROM products WHERE id = 3 FOR UPDATE")
        future = inserter.start_blocked(f"BEGIN; {setup_sql}; INSERT INTO lines SELECT id, id FROM orders; COMMIT")
        assert other.run("SELECT id FROM orders FOR UPDATE SKIP LOCKED") == "4 5"
        other.run_checked("DELETE FROM orders WHERE id = 5; COMMIT")
        assert get_summary(future) == "23503"


@pytest.mark.parametrize(
    "ddl",
    [
        "ALTER TABLE products ADD FOREIGN KEY (id) REFERENCES orders ON DELETE CASCADE",
        "CREATE TRIGGER lock_product AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION lock_product()",
        "CREATE TRIGGER lock_product BEFORE DELETE ON lines FOR EACH ROW EXECUTE FUNCTION lock_product()",
    ],
)
def test_children_of_later_parents_are_not_locked(shared_cluster: Cluster, ddl: str) -> None:
    with open_sessions(shared_cluster, 0, 1) as (deleter, other):
        other.run_checked(f"{SCHEMA}; {ddl}; INSERT INTO lines SELECT id, id FROM orders")
        other.run_checked("BEGIN; SELECT FROM products WHERE id = 3 FOR UPDATE")
        deleter.start_blocked("DELETE FROM orders")
        assert other.run("SELECT id FROM lines FOR UPDATE SKIP LOCKED") == "4 5"
