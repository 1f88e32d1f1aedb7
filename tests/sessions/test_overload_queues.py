"""Excess load and the waiters of a hot row queue in the gateway, without a backend each."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from harness import wait_until
from harness.pending_queries import receive_outcome, send_queries
from harness.sessions import KEEP_BACKEND

SCHEMA = """
    CREATE TABLE counters (id int PRIMARY KEY, value int NOT NULL);
    INSERT INTO counters VALUES (1, 0), (2, 0)"""
INCREMENT = b"UPDATE counters SET value = value + 1 WHERE id = 1 RETURNING value"
BACKEND_STARTS = "waterline_compute_backend_starts_total"


def test_waiters_of_one_row_share_few_backends_and_block_nobody_else(start_cluster) -> None:
    cluster, client_count = start_cluster({"settings.backend_pool_size": 2}, computes=1), 500
    with ExitStack() as stack, cluster.connect_postgres() as holder:
        holder.execute(SCHEMA)
        with holder.transaction():
            holder.execute("SELECT FROM counters WHERE id = 1 FOR UPDATE")
            waiters = send_queries(stack, cluster, INCREMENT, client_count)
            for timeout, expected in ("lock_timeout", b"55P03"), ("statement_timeout", b"57014"):
                [limited] = send_queries(stack, cluster, INCREMENT, 1, options=f"-c {timeout}=300")
                assert receive_outcome(limited) == expected
            canceled = waiters.pop()
            canceled.get_cancel().cancel()
            assert receive_outcome(canceled) == b"57014"
            assert cluster.query("UPDATE counters SET value = 7 WHERE id = 2 RETURNING value") == [(7,)]
        assert sorted(int(receive_outcome(waiter) or 0) for waiter in waiters) == list(range(1, client_count))
    assert cluster.get_metrics("compute-0")[BACKEND_STARTS] < client_count / 5


def test_transaction_blocks_on_one_row_leave_backends_to_others(start_cluster) -> None:
    cluster = start_cluster({"settings.max_backends": 60}, computes=1)
    with ExitStack() as stack, cluster.connect_postgres() as holder:
        holder.execute(SCHEMA)
        connections = [stack.enter_context(cluster.connect_postgres()) for _ in range(100)]

        def increment(connection: psycopg.Connection) -> str | None:
            try:
                with connection.transaction():
                    connection.execute(INCREMENT)
            except psycopg.Error as error:
                return error.sqlstate
            return None

        with ThreadPoolExecutor(len(connections)) as executor, holder.transaction():
            holder.execute("SELECT FROM counters WHERE id = 1 FOR UPDATE")
            futures = [executor.submit(increment, connection) for connection in connections]
            wait_until(
                lambda: sum(future.done() for future in futures) >= 100 - 45, "the refusal of the excess waiters"
            )
            assert cluster.query("UPDATE counters SET value = 7 WHERE id = 2 RETURNING value") == [(7,)]
        sqlstates = [future.result() for future in futures]
        assert set(sqlstates) == {None, "40001"}
        assert cluster.query("SELECT value FROM counters WHERE id = 1") == [(sqlstates.count(None),)]


def test_retry_of_a_refused_block_waits_without_a_backend(start_cluster) -> None:
    cluster = start_cluster({"settings.max_backends": 60}, computes=1)
    with ExitStack() as stack, cluster.connect_postgres() as holder, cluster.connect_postgres() as client:
        holder.execute(SCHEMA)
        with holder.transaction():
            holder.execute("SELECT FROM counters WHERE id = 1 FOR UPDATE")
            waiters = send_queries(stack, cluster, b"BEGIN; %s; COMMIT" % INCREMENT, 60 * 3 // 4)
            wait_until(lambda: f"{len(waiters)} transactions wait" in cluster.run_command("status"), "a full queue")
            client.execute("SET statement_timeout = 400")

            def run_block(sql: bytes) -> str | None:
                try:
                    client.execute(b"BEGIN; %s; COMMIT" % sql, prepare=False)
                except psycopg.Error as error:
                    client.execute("ROLLBACK")
                    return error.sqlstate
                return None

            # The retry's delay exceeds the timeout, and another transaction has no delay.
            outcomes = map(run_block, [INCREMENT, INCREMENT, INCREMENT, INCREMENT.replace(b"id = 1", b"id = 2")])
            assert list(outcomes) == ["40001", "57014", "40001", None]
        assert sorted(int(receive_outcome(waiter) or 0) for waiter in waiters) == list(range(1, len(waiters) + 1))


def test_statement_that_waits_too_long_for_a_backend_ends_its_session(start_cluster) -> None:
    cluster = start_cluster({"settings.max_queue_wait_ms": 3000, "settings.max_backends": 10}, computes=1)
    with ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect_postgres()) for _ in range(20)]
        for connection in connections[:10]:
            connection.execute(f"BEGIN; {KEEP_BACKEND}")
        with pytest.raises(psycopg.errors.SerializationFailure, match="overloaded"):
            connections[-1].execute("SELECT 1")
        assert connections[-1].closed
        connections[0].execute("COMMIT")
        assert connections[-2].execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize("locker_index", [0, 1])
def test_table_lock_waits_for_commits_that_have_left_their_backends(start_cluster, locker_index: int) -> None:
    cluster = start_cluster({"settings.injected_delay_ms": 20})
    cluster.query(SCHEMA)
    is_done = threading.Event()

    def insert_rows(writer_index: int) -> int:
        with cluster.connect_postgres() as connection:
            row_count = 0
            while not is_done.is_set():
                row_count += 1
                connection.execute("INSERT INTO counters VALUES (%s, 1)", [10 * row_count + writer_index])
            return row_count

    def wait_for_deferred_commit() -> None:
        """No commit is deferred while a conflicting table lock is held or requested."""

        def count_deferred_commits() -> float:
            return cluster.get_metrics("compute-0").get("waterline_compute_deferred_commits_total", 0)

        initial_count = count_deferred_commits()
        wait_until(lambda: count_deferred_commits() > initial_count)

    with ThreadPoolExecutor(4) as executor, cluster.connect_postgres(locker_index) as locker:
        row_counts = executor.map(insert_rows, range(4))
        try:
            for _ in range(20):
                wait_for_deferred_commit()
                with locker.transaction():
                    locker.execute("LOCK TABLE counters IN SHARE MODE")
                    totals = [
                        locker.execute("SELECT sum(value), pg_sleep(0.03) FROM counters").fetchall() for _ in range(2)
                    ]
                    assert totals[0] == totals[1]
        finally:
            is_done.set()
        assert [(sum(row_counts),)] == cluster.query("SELECT sum(value) FROM counters")
