"""A foreign key, trigger or partition must be in force on every node, whichever node has analyzed its table before.

ANALYZE clears the hint flags of `pg_class` that the table no longer needs. DDL sets a flag only if it is clear locally.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

Connection = psycopg.Connection


@contextmanager
def connect_pair(first_url: str, second_url: str) -> Iterator[tuple[Connection, Connection]]:
    with psycopg.connect(first_url, autocommit=True) as first, psycopg.connect(second_url, autocommit=True) as second:
        first.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        yield first, second


def check_foreign_key(ddl: Connection, other: Connection, analyzer: Connection) -> None:
    """The usual steps of a load: drop the constraint, load and analyze, add the constraint again."""
    ddl.execute("""CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);
        CREATE TABLE orders (id int PRIMARY KEY, customer_id int CONSTRAINT has_customer REFERENCES customers)""")
    ddl.execute("ALTER TABLE orders DROP CONSTRAINT has_customer")
    other.execute("INSERT INTO orders VALUES (1, 1)")
    analyzer.execute("ANALYZE orders")
    ddl.execute("ALTER TABLE orders ADD CONSTRAINT has_customer FOREIGN KEY (customer_id) REFERENCES customers")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        other.execute("INSERT INTO orders VALUES (2, 99)")


def check_trigger(ddl: Connection, other: Connection, analyzer: Connection) -> None:
    create_trigger = "CREATE TRIGGER audit AFTER INSERT ON refunds FOR EACH ROW EXECUTE FUNCTION record_refund()"
    ddl.execute(f"""CREATE TABLE refunds (id int PRIMARY KEY); CREATE TABLE audit (id int);
        INSERT INTO refunds VALUES (1);
        CREATE FUNCTION record_refund() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END'; {create_trigger}""")
    ddl.execute("DROP TRIGGER audit ON refunds")
    analyzer.execute("ANALYZE refunds")
    ddl.execute(create_trigger)
    other.execute("INSERT INTO refunds VALUES (2)")
    assert ddl.execute("SELECT id FROM audit").fetchall() == [(2,)]


def check_partition(ddl: Connection, other: Connection, analyzer: Connection) -> None:
    ddl.execute("""CREATE TABLE events (year int) PARTITION BY LIST (year);
        CREATE TABLE events_2025 PARTITION OF events FOR VALUES IN (2025)""")
    ddl.execute("DROP TABLE events_2025")
    analyzer.execute("ANALYZE events")
    ddl.execute("CREATE TABLE events_2026 PARTITION OF events FOR VALUES IN (2026)")
    ddl.execute("INSERT INTO events VALUES (2026)")
    assert other.execute("SELECT year FROM events").fetchall() == [(2026,)]


def check_rule(ddl: Connection, other: Connection, analyzer: Connection) -> None:
    create_rule = "CREATE RULE keep AS ON DELETE TO refunds DO INSTEAD NOTHING"
    ddl.execute(f"CREATE TABLE refunds AS SELECT 1 AS id; {create_rule}")
    ddl.execute("DROP RULE keep ON refunds")
    analyzer.execute("ANALYZE refunds")
    ddl.execute(create_rule)
    assert other.execute("DELETE FROM refunds").rowcount == 0


def check_child(ddl: Connection, other: Connection, analyzer: Connection) -> None:
    ddl.execute("CREATE TABLE events AS SELECT 1 AS id; CREATE TABLE alerts () INHERITS (events)")
    ddl.execute("INSERT INTO alerts VALUES (2); ALTER TABLE alerts NO INHERIT events")
    analyzer.execute("ANALYZE events")
    ddl.execute("ALTER TABLE alerts INHERIT events")
    assert other.execute("SELECT id FROM events ORDER BY id").fetchall() == [(1,), (2,)]


Check = Callable[[Connection, Connection, Connection], None]
with_each_check = pytest.mark.parametrize(
    "check", [check_foreign_key, check_trigger, check_partition, check_rule, check_child]
)


@with_each_check
def test_ddl_is_in_force_on_analyzing_node(shared_cluster: Cluster, check: Check) -> None:
    with connect_pair(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1)) as (ddl, other):
        check(ddl, other, other)


@with_each_check
def test_stock_postgres_control(check: Check) -> None:
    with run_stock_postgres() as url, connect_pair(url, url) as (ddl, other):
        check(ddl, other, other)
