"""A trigger or function that refers to a temporary object must exist on every node, or be refused with 0A000."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

Connection = psycopg.Connection
RAISING_BODY = "RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'orders is read-only'; END$$"
CREATE_TRIGGER = "CREATE OR REPLACE TRIGGER guard BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION"


@contextmanager
def connect_pair(first_url: str, second_url: str) -> Iterator[tuple[Connection, Connection]]:
    with psycopg.connect(first_url, autocommit=True) as first, psycopg.connect(second_url, autocommit=True) as second:
        first.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE orders (id int PRIMARY KEY)")
        yield first, second


def try_statement(connection: Connection, statement: str) -> bool:
    """Returns False if `statement` is refused with 0A000."""
    try:
        connection.execute(statement.encode())
    except psycopg.errors.FeatureNotSupported:
        return False
    return True


def check_trigger(creator: Connection, other: Connection) -> None:
    """A maintenance session blocks inserts for as long as it is connected."""
    creator.execute(f"CREATE FUNCTION pg_temp.refuse_write() {RAISING_BODY}")
    if try_statement(creator, f"{CREATE_TRIGGER} pg_temp.refuse_write()"):
        with pytest.raises(psycopg.errors.RaiseException):
            other.execute("INSERT INTO orders VALUES (1)")


def check_replaced_trigger(creator: Connection, other: Connection) -> None:
    """No temporary object is left when the other session inserts."""
    creator.execute(f"CREATE FUNCTION pg_temp.refuse_write() {RAISING_BODY}")
    try_statement(creator, f"{CREATE_TRIGGER} pg_temp.refuse_write()")
    creator.execute(f"CREATE FUNCTION public.refuse_write() {RAISING_BODY}")
    creator.execute(f"{CREATE_TRIGGER} public.refuse_write()")
    creator.execute("DISCARD TEMP")
    with pytest.raises(psycopg.errors.RaiseException):
        other.execute("INSERT INTO orders VALUES (1)")


def check_function_name(creator: Connection, other: Connection) -> None:
    """The second function cannot be applied on the creator's node, which then restarts PostgreSQL."""
    creator.execute("CREATE TEMPORARY TABLE staging (id int)")
    if try_statement(creator, "CREATE FUNCTION list_orders() RETURNS SETOF staging LANGUAGE sql AS 'SELECT 1'"):
        with pytest.raises((psycopg.errors.DuplicateFunction, psycopg.errors.SerializationFailure)):
            other.execute("CREATE FUNCTION list_orders() RETURNS SETOF orders LANGUAGE sql AS 'TABLE orders'")
    assert creator.execute("SELECT count(*) FROM staging").fetchall() == [(0,)]


Check = Callable[[Connection, Connection], None]
with_each_check = pytest.mark.parametrize("check", [check_trigger, check_replaced_trigger, check_function_name])


@with_each_check
def test_object_exists_on_other_node(shared_cluster: Cluster, check: Check) -> None:
    with connect_pair(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1)) as connections:
        check(*connections)


@with_each_check
def test_stock_postgres_control(check: Check) -> None:
    with run_stock_postgres() as url, connect_pair(url, url) as connections:
        check(*connections)


def test_name_conflict_with_local_object_keeps_node(shared_cluster: Cluster) -> None:
    """The statistics object belongs to a temporary table, but has its name in a permanent schema."""
    with connect_pair(shared_cluster.get_postgres_url(0), shared_cluster.get_postgres_url(1)) as (creator, other):
        creator.execute("CREATE TEMPORARY TABLE staging (id int); CREATE STATISTICS parity ON (id % 2) FROM staging")
        with pytest.raises(psycopg.errors.UniqueViolation):
            other.execute("CREATE STATISTICS parity ON (id % 2) FROM orders")
        assert creator.execute("SELECT count(*) FROM staging").fetchall() == [(0,)]
