"""A recurring unprepared statement checks the domain of a literal in an inlined SQL function at each execution."""

import psycopg
import pytest

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE SCHEMA {name}; SET search_path = {name};
CREATE TABLE currencies (code text PRIMARY KEY); INSERT INTO currencies VALUES ('DEM');
CREATE FUNCTION is_currency(text) RETURNS boolean STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN EXISTS (SELECT FROM currencies WHERE code = $1); END';
CREATE DOMAIN currency AS text CHECK (is_currency(VALUE));
CREATE FUNCTION get_default_currencies() RETURNS currency[] STABLE LANGUAGE sql AS $$SELECT '{{DEM}}'::currency[]$$;
CREATE TABLE shops (id int PRIMARY KEY, accepted currency[])"""


def check_inserts(url: str, name: str, expression: str) -> None:
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        connection.execute(SCHEMA.format(name=name))
        for shop_id in range(10):
            connection.execute(f"INSERT INTO shops VALUES ({shop_id}, {expression})")
        connection.execute("DELETE FROM currencies")
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute(f"INSERT INTO shops VALUES (10, {expression})")


def test_literal_in_function(shared_cluster: Cluster) -> None:
    check_inserts(shared_cluster.get_postgres_url(), "inlined", "get_default_currencies()")


def test_literal_in_statement_control(shared_cluster: Cluster) -> None:
    check_inserts(shared_cluster.get_postgres_url(), "direct", "'{DEM}'")


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_inserts(url, "inlined", "get_default_currencies()")
