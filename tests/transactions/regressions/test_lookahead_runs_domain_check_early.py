"""A domain CHECK that an input or JSON function runs must see the rows that its INSERT has already written."""

import uuid

import psycopg
import pytest

from harness import Cluster
from harness.oracle import run_statement
from harness.stock_postgres import run_stock_postgres

SCHEMA = """
CREATE TABLE bookings (id serial PRIMARY KEY, code text UNIQUE, room int CHECK (room > 0));
CREATE FUNCTION has_capacity(room_number int) RETURNS boolean LANGUAGE plpgsql AS
    'BEGIN RETURN (SELECT count(*) FROM bookings WHERE room = room_number) < 3; END';
CREATE DOMAIN free_room AS int CHECK (has_capacity(VALUE));
CREATE TYPE booking_request AS (room free_room);
CREATE TABLE requests (code text PRIMARY KEY, body jsonb, rooms text);
INSERT INTO requests SELECT number, '{"room": 1}', '{1}' FROM generate_series(1, 6) AS number;
ANALYZE requests"""
INDIRECT_CHECKS = {
    "populate_record": "(jsonb_populate_record(NULL::booking_request, body)).room",
    "json_value": "JSON_VALUE(body, '$.room' RETURNING free_room ERROR ON ERROR)",
    "array_input": "(rooms::free_room[])[1]",
    "column_definitions": "(SELECT room FROM jsonb_to_record(body) AS request (room free_room))",
    "input_validation": "CASE WHEN pg_input_is_valid(body ->> 'room', 'free_room') THEN 1 ELSE -1 END",
}
DIRECT_CHECK = "(body ->> 'room')::free_room"
EXPECTED = ("23514", 0)
with_each_check = pytest.mark.parametrize("expression", INDIRECT_CHECKS.values(), ids=INDIRECT_CHECKS)


def insert_bookings(url: str, expression: str, setting: str = "SELECT") -> tuple[str | None, int]:
    """Returns the outcome of six bookings of a room with a capacity of three, and the committed row count."""
    schema = f"schema_{uuid.uuid4().hex}"
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"CREATE SCHEMA {schema}; SET search_path = {schema}; {SCHEMA}; {setting}".encode())
        insert = f"INSERT INTO bookings (code, room) SELECT code, {expression} FROM requests"
        outcome = run_statement(connection, insert)
        return outcome.sqlstate or outcome.status, connection.execute("TABLE bookings").rowcount


@with_each_check
def test_fourth_row_violates_domain(shared_cluster: Cluster, expression: str) -> None:
    assert insert_bookings(shared_cluster.get_postgres_url(), expression) == EXPECTED


def test_direct_cast_control(shared_cluster: Cluster) -> None:
    assert insert_bookings(shared_cluster.get_postgres_url(), DIRECT_CHECK) == EXPECTED


@with_each_check
def test_without_lookahead_control(shared_cluster: Cluster, expression: str) -> None:
    setting = "SET waterline.enable_input_lookahead = off"
    assert insert_bookings(shared_cluster.get_postgres_url(), expression, setting) == EXPECTED


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        for expression in INDIRECT_CHECKS.values():
            assert insert_bookings(url, expression) == EXPECTED
