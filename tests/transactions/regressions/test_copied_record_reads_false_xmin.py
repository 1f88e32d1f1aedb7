"""A trigger that reads `xmin` from a copy of OLD must get the id of the version's writer, or 0A000."""

import uuid

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE TABLE prices (id int PRIMARY KEY, amount int);
CREATE TABLE price_history (amount int);
CREATE FUNCTION save_version() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    previous {variable_type} := OLD;
BEGIN
    IF {record}.xmin <> pg_current_xact_id()::xid THEN
        INSERT INTO price_history VALUES (previous.amount);
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER save_version BEFORE UPDATE ON prices FOR EACH ROW EXECUTE FUNCTION save_version();
INSERT INTO prices VALUES (1, 10)"""
XFAIL_REASON = (
    "other: A trigger that reads `xmin` of OLD, NEW or a copy of one fails with 0A000, where PostgreSQL gives the id of"
    " the version's writer."
)
with_each_type = pytest.mark.parametrize("variable_type", ["record", "prices"])


def update_twice(url: str, variable_type: str, record: str) -> str | list[tuple[int]]:
    """Returns the SQLSTATE, or the versions that one transaction with two updates has saved."""
    schema = f"schema_{uuid.uuid4().hex}"
    schema_sql = SCHEMA.format(variable_type=variable_type, record=record)
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; {schema_sql}".encode())
        outcome = run_statement(connection, "UPDATE prices SET amount = 11; UPDATE prices SET amount = 12")
        return outcome.sqlstate or connection.execute("TABLE price_history ORDER BY amount").fetchall()


@with_each_type
def test_copy_has_true_xmin_or_is_refused(shared_cluster: Cluster, variable_type: str) -> None:
    assert update_twice(shared_cluster.get_postgres_url(), variable_type, "previous") in ([(10,)], "0A000")


@pytest.mark.xfail(reason=XFAIL_REASON, raises=AssertionError, strict=True)
@pytest.mark.parametrize("record", ["OLD", "previous"])
def test_trigger_reads_true_xmin(shared_cluster: Cluster, record: str) -> None:
    assert update_twice(shared_cluster.get_postgres_url(), "record", record) == [(10,)]


def test_ordinary_column_named_xmin_is_read(shared_cluster: Cluster) -> None:
    shared_cluster.query("""
        CREATE TABLE shapes (id int PRIMARY KEY, left_edge int);
        CREATE FUNCTION set_left_edge() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE
            bounds record;
        BEGIN
            SELECT NEW.id * 10 AS xmin INTO bounds;
            NEW.left_edge := bounds.xmin;
            RETURN NEW;
        END $$;
        CREATE TRIGGER set_left_edge BEFORE INSERT ON shapes FOR EACH ROW EXECUTE FUNCTION set_left_edge();
        INSERT INTO shapes VALUES (1), (2)""")
    assert shared_cluster.query("TABLE shapes ORDER BY id") == [(1, 10), (2, 20)]


def test_direct_read_control(shared_cluster: Cluster) -> None:
    assert update_twice(shared_cluster.get_postgres_url(), "record", "OLD") in ([(10,)], "0A000")


@with_each_type
def test_stock_postgres_control(variable_type: str) -> None:
    with run_stock_postgres() as url:
        assert update_twice(url, variable_type, "previous") == [(10,)]
