"""An unprepared statement checks the domain constraints inside its array and row literals each time."""

from collections.abc import Iterator

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA_STATEMENTS = """
    CREATE TABLE currencies (code text PRIMARY KEY);
    INSERT INTO currencies VALUES ('DEM');
    CREATE FUNCTION is_currency(text) RETURNS boolean STABLE LANGUAGE sql
        AS 'SELECT EXISTS (SELECT FROM currencies WHERE code = $1)';
    CREATE DOMAIN currency AS text CHECK (is_currency(VALUE));
    CREATE TYPE price AS (amount int, code currency);
    CREATE TYPE currencies_between AS RANGE (subtype = currency);
    CREATE TABLE offers (id int PRIMARY KEY, codes currency[], price price, prices price[], span currencies_between)"""
INSERTS = {
    "array": "INSERT INTO offers (id, codes) VALUES ({id}, '{{DEM}}')",
    "row": "INSERT INTO offers (id, price) VALUES ({id}, '(5,DEM)')",
    "array_of_rows": """INSERT INTO offers (id, prices) VALUES ({id}, '{{"(5,DEM)"}}')""",
    "range": "INSERT INTO offers (id, span) VALUES ({id}, '[DEM,DEM]')",
}


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


def check_constraint(url: str, schema: str, insert: str, *settings: str) -> None:
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        for statement in [f"CREATE SCHEMA {schema}", f"SET search_path = {schema}", *settings, SCHEMA_STATEMENTS]:
            connection.execute(statement.encode())
        for offer_id in range(1, 9):
            connection.execute(insert.format(id=offer_id).encode())
        connection.execute("DELETE FROM offers")
        connection.execute("DELETE FROM currencies")
        try:
            outcome = connection.execute(insert.format(id=9).encode()).statusmessage
        except psycopg.Error as error:
            outcome = error.sqlstate
        assert outcome == "23514"


@pytest.mark.parametrize("form", INSERTS)
def test_insert_violates_domain(shared_cluster: Cluster, form: str) -> None:
    check_constraint(shared_cluster.get_postgres_url(), f"cached_{form}", INSERTS[form])


@pytest.mark.parametrize("form", INSERTS)
def test_without_cache_control(shared_cluster: Cluster, form: str) -> None:
    setting = "SET waterline.statement_cache_size = 0"
    check_constraint(shared_cluster.get_postgres_url(), f"uncached_{form}", INSERTS[form], setting)


@pytest.mark.parametrize("form", INSERTS)
def test_stock_postgres_control(stock_url: str, form: str) -> None:
    check_constraint(stock_url, f"stock_{form}", INSERTS[form])


def test_unnamed_statement_violates_domain(shared_cluster: Cluster) -> None:
    insert = "INSERT INTO offers (id, codes) VALUES (%s, '{DEM}')"
    with shared_cluster.connect_postgres() as connection:
        connection.execute(f"CREATE SCHEMA unnamed; SET search_path = unnamed; {SCHEMA_STATEMENTS}".encode())
        for offer_id in range(1, 9):
            connection.execute(insert, [offer_id], prepare=False)
        connection.execute("DELETE FROM currencies")
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute(insert, [9], prepare=False)
