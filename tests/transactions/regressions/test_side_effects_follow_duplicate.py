"""A function must stop at a duplicate key, before any effect that a rollback does not undo."""

from contextlib import suppress

import psycopg
from psycopg.errors import UniqueViolation

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE EXTENSION dblink;
CREATE TABLE requests (id int PRIMARY KEY);
CREATE TABLE payouts (request_id int);
CREATE SEQUENCE invoice_numbers;
CREATE FUNCTION pay_once(request_id int, url text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO requests VALUES (request_id);
    {statement}
    PERFORM dblink_exec(url, format('INSERT INTO payouts VALUES (%s)', request_id));
END $$;
CREATE FUNCTION open_year(year int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO requests VALUES (year);
    {statement}
    PERFORM setval('invoice_numbers', year * 1000);
END $$;
"""


def count_payouts(url: str, statement: str = "") -> int:
    """Sends one request three times. `statement` runs between its INSERT and its payout."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public;" + SCHEMA.format(statement=statement))
        for _ in range(3):
            with suppress(UniqueViolation):
                connection.execute("SELECT pay_once(1, %s)", [url])
        return int(connection.execute("SELECT count(*) FROM payouts").fetchall()[0][0])


def count_distinct_invoice_numbers(url: str, statement: str = "") -> int:
    """Opens one year three times, and takes an invoice number after each attempt."""
    numbers = set()
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public;" + SCHEMA.format(statement=statement))
        for _ in range(3):
            with suppress(UniqueViolation):
                connection.execute("SELECT open_year(2027)")
            numbers.add(connection.execute("SELECT nextval('invoice_numbers')").fetchall()[0][0])
    return len(numbers)


def test_duplicate_prevents_remote_write(shared_cluster: Cluster) -> None:
    assert count_payouts(shared_cluster.get_postgres_url()) == 1


def test_duplicate_prevents_setval(shared_cluster: Cluster) -> None:
    assert count_distinct_invoice_numbers(shared_cluster.get_postgres_url()) == 3


def test_duplicate_prevents_later_calls_of_one_expression(shared_cluster: Cluster) -> None:
    url = shared_cluster.get_postgres_url()
    assert count_payouts(url) == 1
    with psycopg.connect(url, autocommit=True) as connection:
        sql = "INSERT INTO requests VALUES (2), (1), (3) RETURNING dblink_exec(%s, 'INSERT INTO payouts VALUES (0)')"
        with suppress(UniqueViolation):
            connection.execute(sql, [url])
        assert connection.execute("SELECT count(*) FROM payouts").fetchall() == [(2,)]


def test_read_after_insert_control(shared_cluster: Cluster) -> None:
    url, statement = shared_cluster.get_postgres_url(), "PERFORM count(*) FROM requests;"
    assert (count_payouts(url, statement), count_distinct_invoice_numbers(url, statement)) == (1, 3)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert (count_payouts(url), count_distinct_invoice_numbers(url)) == (1, 3)
