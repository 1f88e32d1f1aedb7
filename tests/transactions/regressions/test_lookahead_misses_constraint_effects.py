"""An INSERT's input must see the setting that a constraint of the target has changed for the previous row."""

import uuid

import psycopg

from harness import Cluster
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE FUNCTION record_position(number int) RETURNS boolean LANGUAGE sql
    RETURN set_config('app.last_position', number::text, false) IS NOT NULL;
CREATE TABLE steps (id serial PRIMARY KEY, position int UNIQUE CHECK (record_position(position)), previous int);
SET app.last_position = '0'"""
INSERT = """
INSERT INTO steps (position, previous)
SELECT number, current_setting('app.last_position')::int FROM generate_series(1, 4) AS number"""
EXPECTED = [(0,), (1,), (2,), (3,)]


def list_previous_positions(url: str, setting: str = "SELECT") -> list[tuple[int]]:
    schema = f"schema_{uuid.uuid4().hex}"
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; {SCHEMA}; {setting}".encode())
        connection.execute(INSERT)
        return connection.execute("SELECT previous FROM steps ORDER BY position").fetchall()


def test_input_sees_changed_setting(shared_cluster: Cluster) -> None:
    assert list_previous_positions(shared_cluster.get_postgres_url()) == EXPECTED


def test_without_lookahead_control(shared_cluster: Cluster) -> None:
    setting = "SET waterline.enable_input_lookahead = off"
    assert list_previous_positions(shared_cluster.get_postgres_url(), setting) == EXPECTED


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        assert list_previous_positions(url) == EXPECTED
