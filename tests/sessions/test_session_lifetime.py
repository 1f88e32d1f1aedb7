"""Timeouts, signals and lost clients end only their own statement or session, although backends are shared."""

import random
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import Cluster, wait_until, wire


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.backend_pool_size": 1}, computes=1)


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("SET idle_session_timeout = 300", "57P05"),
        ("SELECT pg_advisory_lock(1); SET idle_session_timeout = 300", "57P05"),
        ("SET idle_in_transaction_session_timeout = 300; BEGIN", "25P03"),
        ("BEGIN; SET transaction_timeout = 300", "25P04"),
    ],
)
def test_timeout_ends_only_its_session(shared_cluster: Cluster, sql, sqlstate):
    url = shared_cluster.get_postgres_url()
    with wire.WireClient(url) as client, wire.WireClient(url) as other_client:
        client.log_in()
        other_client.log_in()
        messages = client.exchange_messages(wire.build_query(sql))
        assert b"E" not in dict(other_client.exchange_messages(wire.build_query("SELECT pg_sleep(0.4)")))
        assert wire.parse_error(dict(messages + client.read_until())[b"E"])["C"] == sqlstate
        assert other_client.exchange_messages(wire.build_query("SELECT 1"))[-1] == (b"Z", b"I")


def test_timeout_after_the_last_check_for_interrupts_fails_no_later_statement(shared_cluster: Cluster):
    """Neither `md5` nor the rest of the FETCH checks for interrupts."""
    with wire.WireClient(shared_cluster.get_postgres_url()) as client:
        client.log_in()
        client.exchange_messages(
            wire.build_query("BEGIN; DECLARE slow CURSOR FOR SELECT md5(repeat('x', 100000000) || now())")
        )
        fetch = wire.build_query("SET LOCAL statement_timeout = 20; FETCH 1 FROM slow")
        assert client.exchange_messages(fetch)[-1][0] == b"Z"
        assert client.exchange_messages(wire.build_query("ROLLBACK")) == [(b"C", b"ROLLBACK\0"), (b"Z", b"I")]


def test_transaction_timeout_after_the_last_check_for_interrupts_ends_no_backend(shared_cluster: Cluster):
    query = wire.build_query("""DECLARE slow CURSOR FOR SELECT md5(repeat('x', 100000000) || now());
        SET transaction_timeout = 50; FETCH 1 FROM slow""")

    def count_backend_starts() -> float:
        return shared_cluster.get_metrics("compute-0")["waterline_compute_backend_starts_total"]

    def try_late_timeout() -> bool:
        """Returns false if the timeout came before the FETCH, and so ended its own session."""
        url = shared_cluster.get_postgres_url()
        with wire.WireClient(url) as client, wire.WireClient(url) as other_client:
            options = f"-c app.pool={uuid.uuid4().hex}"
            client.log_in(options=options)
            other_client.log_in(options=options)
            if b"E" in dict(client.exchange_messages(query)):
                return False
            start_count = count_backend_starts()
            assert b"E" not in dict(other_client.exchange_messages(wire.build_query("SELECT 1")))
            assert count_backend_starts() == start_count
            return True

    wait_until(try_late_timeout)


@pytest.mark.parametrize("sql", ["SELECT pg_sleep(600)", "UPDATE {table} SET id = id"])
def test_lost_client_ends_its_statement_if_connections_are_checked(shared_cluster: Cluster, sql):
    table = f"locked_{sql.split()[0]}"
    shared_cluster.query(f"CREATE TABLE {table} AS SELECT 1 AS id")
    state_sql = f"SELECT state FROM pg_stat_activity WHERE application_name = '{table}'"
    with shared_cluster.connect_postgres(autocommit=False) as holder:
        holder.execute(f"DELETE FROM {table}")
        with wire.WireClient(shared_cluster.get_postgres_url()) as client:
            client.log_in(application_name=table, client_connection_check_interval="50")
            client.socket.sendall(wire.build_query(sql.format(table=table)))
            wait_until(lambda: shared_cluster.query(state_sql) == [("active",)])
        wait_until(lambda: shared_cluster.query(state_sql) == [])


def test_signals_reach_only_their_target_and_errors_mean_no_commit(shared_cluster: Cluster, is_full_size):
    shared_cluster.query("""
        CREATE TABLE counters (id int PRIMARY KEY, value int);
        INSERT INTO counters SELECT generate_series(-1, 11), 0;
        CREATE FUNCTION increment(counter int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
            UPDATE counters SET value = value + 1 WHERE id = counter;
            UPDATE counters SET value = value + 1 WHERE id = -1;
        END $$""")
    # A client's index modulo 3 selects no signal, cancel or terminate.
    allowed_errors = [[], ["57014"], ["57P01", None]]
    pids = {}
    error_counts = Counter()
    stop_event = threading.Event()

    def run_client(index):
        """Returns the range of the number of commits."""
        commit_count = unknown_count = 0
        while not stop_event.is_set():
            with shared_cluster.connect_postgres() as connection:
                pids[index] = connection.info.backend_pid
                while not stop_event.is_set() and not connection.broken:
                    try:
                        connection.execute("SELECT increment(%s)", [index])
                        commit_count += 1
                    except psycopg.Error as error:
                        assert error.sqlstate in allowed_errors[index % 3], (index, error)
                        error_counts[index % 3] += 1
                        unknown_count += connection.broken
        return range(commit_count, commit_count + unknown_count + 1)

    generator = random.Random(1)
    with ThreadPoolExecutor(12) as executor, shared_cluster.connect_postgres() as sender:
        results = [executor.submit(run_client, index) for index in range(12)]
        try:
            wait_until(lambda: len(pids) == 12)
            while min(error_counts[1], error_counts[2]) < (2000 if is_full_size else 50):
                if any(result.done() for result in results):
                    break
                index = generator.choice([index for index in range(12) if index % 3])
                sender.execute(f"SELECT pg_{'cancel' if index % 3 == 1 else 'terminate'}_backend({pids[index]})")
                time.sleep(generator.random() / 100)
        finally:
            stop_event.set()
    commit_ranges = [result.result() for result in results]
    total, *values = (value for (value,) in shared_cluster.query("SELECT value FROM counters ORDER BY id"))
    assert all(value in commit_range for value, commit_range in zip(values, commit_ranges, strict=True))
    assert total == sum(values) > 0
