"""An UPDATE of a row that no transaction has locked must not wait for statements that once queued for that row."""

import time
from contextlib import ExitStack

import psycopg

from harness.pending_queries import receive_outcome
from harness.stock_postgres import run_stock_postgres

TICKET_COUNT = 8
ARRIVAL_SECONDS = 2
CLAIM_SEAT = "UPDATE seats SET status = 'sold' WHERE id = 1 AND status = 'free'"
SCHEMA = f"""DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE seats (id int PRIMARY KEY, status text); INSERT INTO seats VALUES (1, 'free');
    CREATE TABLE events (id int PRIMARY KEY, last_request_time timestamptz); INSERT INTO events VALUES (1);
    CREATE FUNCTION request_seat() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        {CLAIM_SEAT}; UPDATE events SET last_request_time = now(); END $$"""


def check_update_of_unlocked_row(url: str, caller_count: int) -> None:
    with ExitStack() as stack:

        def open_connection() -> psycopg.Connection:
            connection = psycopg.connect(url, autocommit=True)
            stack.callback(connection.close)
            return connection

        def start_queries(sql: str, client_count: int) -> list[psycopg.Connection]:
            connections = [open_connection() for _ in range(client_count)]
            for connection in connections:
                connection.pgconn.send_query(sql.encode())
            time.sleep(ARRIVAL_SECONDS)
            return connections

        seat_holder, event_holder = open_connection(), open_connection()
        seat_holder.execute(SCHEMA)
        event_holder.execute("BEGIN; SELECT FROM events FOR UPDATE")
        seat_holder.execute(f"BEGIN; {CLAIM_SEAT}")
        waiters = start_queries(CLAIM_SEAT, TICKET_COUNT) + start_queries("SELECT request_seat()", caller_count)
        seat_holder.execute("DELETE FROM seats; COMMIT")
        time.sleep(ARRIVAL_SECONDS)
        try:
            seat_holder.execute("SET lock_timeout = '5s'; INSERT INTO seats VALUES (1, 'closed')")
            assert seat_holder.execute("SELECT FROM seats FOR UPDATE NOWAIT").rowcount == 1
            assert seat_holder.execute("UPDATE seats SET status = 'free' WHERE id = 1").rowcount == 1
        finally:
            event_holder.execute("COMMIT")
            for waiter in waiters:
                receive_outcome(waiter.pgconn)


def test_update_of_unlocked_row(shared_cluster) -> None:
    check_update_of_unlocked_row(shared_cluster.get_postgres_url(), TICKET_COUNT)


def test_seven_callers_control(shared_cluster) -> None:
    check_update_of_unlocked_row(shared_cluster.get_postgres_url(), TICKET_COUNT - 1)


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_update_of_unlocked_row(url, TICKET_COUNT)
