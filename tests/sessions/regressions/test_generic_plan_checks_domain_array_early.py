"""A recurring statement checks the elements of an array of a domain at execution, as PostgreSQL does."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

EXECUTION_COUNT = 20
SCHEMA = """
CREATE SCHEMA {name}; SET search_path = {name};
CREATE TABLE regions (id int PRIMARY KEY); INSERT INTO regions VALUES (1);
CREATE FUNCTION is_region(region_id int) RETURNS boolean STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN EXISTS (SELECT FROM regions WHERE id = region_id); END';
CREATE DOMAIN region AS int CHECK (is_region(VALUE));
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE TABLE offers (id int PRIMARY KEY, regions region[], quantities quantity[])"""


def check_valid_inserts(url: str) -> None:
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        connection.execute(SCHEMA.format(name="inserts"))
        for offer_id in range(EXECUTION_COUNT):
            connection.execute("INSERT INTO offers (id, regions) VALUES (%s, %s)", [offer_id, [1]])


def check_update_of_no_row(url: str) -> None:
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        connection.execute(SCHEMA.format(name="updates"))
        for quantity in [1] * EXECUTION_COUNT + [0]:
            cursor = connection.execute("UPDATE offers SET quantities = %s WHERE id = 7", [[quantity]])
            assert cursor.statusmessage == "UPDATE 0"


@pytest.mark.parametrize("check", [check_valid_inserts, check_update_of_no_row])
def test_recurring_statement(shared_cluster: Cluster, check) -> None:
    check(shared_cluster.get_postgres_url())


@pytest.mark.parametrize("check", [check_valid_inserts, check_update_of_no_row])
def test_stock_postgres_control(check) -> None:
    with run_stock_postgres() as url:
        check(url)
