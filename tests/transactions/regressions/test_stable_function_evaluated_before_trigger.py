"""An UPDATE must compute each row's values after the BEFORE triggers of the earlier rows have run."""

from typing import Any

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
    DROP TABLE IF EXISTS lines;
    CREATE TABLE lines (id int PRIMARY KEY, line_number int);
    INSERT INTO lines SELECT generate_series(1, 5);
    CREATE OR REPLACE FUNCTION advance_counter() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
        PERFORM set_config('app.counter', (current_setting('app.counter')::int + 1)::text, false);
        RETURN NEW;
    END $$;
    CREATE TRIGGER advance_counter BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION advance_counter();
    SET app.counter = 1;
"""
EXPECTED_ROWS = [(1,), (2,), (3,), (4,), (5,)]


def number_lines(connection: psycopg.Connection[Any]) -> list[Any]:
    connection.execute(SCHEMA)
    connection.execute(
        "UPDATE lines SET line_number = current_setting('app.counter')::int FROM generate_series(1, 5) n WHERE id = n"
    )
    return connection.execute("SELECT line_number FROM lines ORDER BY 1").fetchall()


def test_row_sees_setting_of_earlier_trigger(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as connection:
        assert number_lines(connection) == EXPECTED_ROWS


def test_without_lookahead_control(shared_cluster: Cluster) -> None:
    with shared_cluster.connect_postgres() as connection:
        connection.execute("SET waterline.enable_input_lookahead = off")
        assert number_lines(connection) == EXPECTED_ROWS


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url, psycopg.connect(url, autocommit=True) as connection:
        assert number_lines(connection) == EXPECTED_ROWS
