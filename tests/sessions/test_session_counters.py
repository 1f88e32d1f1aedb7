"""The session counters of `pg_stat_database` count clients' sessions, as in PostgreSQL."""

import time

import psycopg

from harness import Cluster
from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres
from harness.wire import FLUSH, WireClient, build_message, build_parse, build_query

TERMINATE = build_message(b"X")
# A session's input, the tag of the reply that it waits for, and what it sends before it closes its socket.
SESSIONS = [
    (build_query("SELECT pg_sleep(0.2)"), b"Z", TERMINATE),
    (build_query("BEGIN; SELECT"), b"Z", TERMINATE),
    (build_parse("", "SELECT") + FLUSH, b"1", TERMINATE),
    (build_query("SELECT"), b"Z", b""),
    (build_parse("", "SELECT") + FLUSH, b"1", b""),
    (build_query("SET idle_session_timeout = 1"), b"E", b""),
    (build_query("SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(60)"), b"E", b""),
]


def check_counters(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as observer:

        def fetch_columns(columns: str) -> tuple[float, ...]:
            [row] = observer.execute(f"SELECT {columns} FROM pg_stat_database WHERE datname = 'counted'".encode())
            return tuple(row)

        def fetch_counts() -> tuple[float, ...]:
            return fetch_columns("sessions, sessions_abandoned, sessions_fatal, sessions_killed")

        observer.execute("CREATE DATABASE counted")
        counted_url = psycopg.conninfo.make_conninfo(url, dbname="counted")
        for request, reply_tag, last_input in SESSIONS:
            with WireClient(counted_url) as client:
                client.log_in()
                client.exchange_messages(request, reply_tag)
                if last_input:
                    client.socket.sendall(last_input)
        with psycopg.connect(counted_url) as connection:
            observer.execute("SELECT pg_terminate_backend(%s, 60000)", [connection.info.backend_pid])
        wait_until(lambda: fetch_counts() == (len(SESSIONS) + 1, 2, 1, 2))
        with psycopg.connect(counted_url) as connection:
            connection.execute("SELECT")
            time.sleep(0.3)
        wait_until(
            lambda: all(fetch_columns("session_time >= 500, active_time >= 200, idle_in_transaction_time >= 200"))
        )

        with psycopg.connect(counted_url, autocommit=True) as connection:
            with observer.transaction():
                old_counts = fetch_counts()
                connection.execute("SELECT pg_stat_force_next_flush()")
                connection.execute("SELECT pg_stat_reset()")
                assert fetch_counts() == old_counts
            assert fetch_counts() == (0, 0, 0, 0)
        psycopg.connect(counted_url).close()
        wait_until(lambda: fetch_columns("numbackends") == (0,) and fetch_counts() == (1, 0, 0, 0))


def test_counters_with_pooled_backends(cluster: Cluster) -> None:
    check_counters(cluster.get_postgres_url())


def test_counters_with_dedicated_backends(start_cluster) -> None:
    check_counters(start_cluster({"settings.backend_pool_size": 0}, computes=1).get_postgres_url())


def test_counters_control() -> None:
    with run_stock_postgres() as url:
        check_counters(url)
