"""Statements that wait for locked rows must leave a quarter of the backends to unrelated statements."""

from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import pytest
from psycopg.pq.abc import PGconn

from harness import Cluster, wait_until
from harness.pending_queries import count_finished, receive_outcome, send_queries

MAX_BACKENDS = 40
BUDGET = MAX_BACKENDS * 3 // 4
CLIENT_COUNT = 80
SCHEMA = """DROP TABLE IF EXISTS products; CREATE TABLE products (id int PRIMARY KEY, sku int UNIQUE, sale_count int);
    INSERT INTO products SELECT id, id, 0 FROM generate_series(0, 99) AS id"""
UPDATE_BY_SKU = "UPDATE products SET sale_count = sale_count + 1 WHERE sku = {}"
UPDATE_BY_ID = "UPDATE products SET sale_count = abs(sale_count) + 1 WHERE id = {}"
UNREPEATABLE_UPDATE = f"DO $$ BEGIN {UPDATE_BY_ID}; END $$"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster) -> Cluster:
    return start_shared_cluster({"settings.max_backends": MAX_BACKENDS}, computes=1)


@contextmanager
def lock_all_rows(cluster: Cluster) -> Iterator[None]:
    cluster.query(SCHEMA)
    with cluster.connect_postgres() as holder, holder.transaction():
        holder.execute("SELECT FROM products FOR UPDATE")
        yield


def send_updates(stack: ExitStack, cluster: Cluster, statement: str, row_count: int, client_count: int) -> list[PGconn]:
    statements = [statement.format(index % row_count).encode() for index in range(client_count)]
    return [send_queries(stack, cluster, sql, 1)[0] for sql in statements]


def wait_for_lock_waits(cluster: Cluster, expected_count: int) -> None:
    sql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    wait_until(lambda: cluster.query(sql) == [(expected_count,)], f"{expected_count} lock waits")


def count_outcomes(cluster: Cluster, waiters: list[PGconn]) -> Counter[bytes | None]:
    """Also checks that exactly the successful updates were applied."""
    outcomes = Counter(map(receive_outcome, waiters))
    assert cluster.query("SELECT sum(sale_count) FROM products") == [(outcomes[None],)]
    return outcomes


def check_query_beside_waiters(cluster: Cluster, row_count: int, client_count: int, budget: int) -> None:
    with ExitStack() as stack, cluster.connect_postgres(options="-c statement_timeout=10s") as reader:
        with lock_all_rows(cluster):
            waiters = send_updates(stack, cluster, UPDATE_BY_SKU, row_count, client_count)
            wait_for_lock_waits(cluster, budget)
            assert reader.execute("SELECT 1").fetchall() == [(1,)]
        outcomes = count_outcomes(cluster, waiters)
    assert outcomes[None] >= budget and outcomes[None] + outcomes[b"40001"] == client_count


@pytest.mark.parametrize("row_count", [1, 2, CLIENT_COUNT])
def test_locked_rows_leave_a_backend(cluster: Cluster, row_count: int) -> None:
    check_query_beside_waiters(cluster, row_count, CLIENT_COUNT, BUDGET)


def test_three_locked_rows_leave_a_backend_with_default_settings(start_cluster) -> None:
    check_query_beside_waiters(start_cluster(computes=1), row_count=3, client_count=1100, budget=750)


def test_inserts_of_an_uncommitted_key_count_against_the_budget(cluster: Cluster) -> None:
    insert = b"DO $$ BEGIN INSERT INTO products VALUES (100, 100, 0); END $$"
    cluster.query(SCHEMA)
    with ExitStack() as stack, cluster.connect_postgres() as holder:
        with holder.transaction():
            holder.execute(insert)
            waiters = send_queries(stack, cluster, insert, CLIENT_COUNT)
            wait_until(lambda: count_finished(waiters) == CLIENT_COUNT - BUDGET, "the evictions")
        assert count_outcomes(cluster, waiters) == {b"23505": BUDGET, b"40001": CLIENT_COUNT - BUDGET}


def test_repeatable_statements_beyond_the_budget_wait_without_an_error(cluster: Cluster) -> None:
    with ExitStack() as stack:
        with lock_all_rows(cluster):
            waiters = send_updates(stack, cluster, UPDATE_BY_ID, CLIENT_COUNT, CLIENT_COUNT)
            wait_for_lock_waits(cluster, BUDGET)
            for timeout, expected in ("lock_timeout", b"55P03"), ("statement_timeout", b"57014"):
                [limited] = send_queries(
                    stack, cluster, UPDATE_BY_ID.format(99).encode(), 1, options=f"-c {timeout}=2s"
                )
                assert receive_outcome(limited) == expected
        assert count_outcomes(cluster, waiters) == {None: CLIENT_COUNT}


@pytest.mark.parametrize("statement", [UPDATE_BY_ID, UNREPEATABLE_UPDATE], ids=["repeatable", "unrepeatable"])
def test_waiter_of_another_row_evicts_the_youngest_of_the_longest_queue(cluster: Cluster, statement: str) -> None:
    with ExitStack() as stack:
        with lock_all_rows(cluster):
            waiters = send_updates(stack, cluster, UNREPEATABLE_UPDATE, 1, BUDGET - 1)
            wait_for_lock_waits(cluster, BUDGET - 1)
            [youngest] = send_updates(stack, cluster, UNREPEATABLE_UPDATE, 1, 1)
            wait_for_lock_waits(cluster, BUDGET)
            waiters += send_queries(stack, cluster, statement.format(1).encode(), 1)
            wait_until(lambda: count_finished([youngest]), "the eviction")
        assert receive_outcome(youngest) == b"40001"
        assert count_outcomes(cluster, waiters) == {None: BUDGET}


def test_slow_lock_requests_are_not_evicted(start_cluster) -> None:
    cluster = start_cluster({"settings.max_backends": 8, "settings.injected_delay_ms": 100}, computes=1)
    cluster.query(SCHEMA)
    with ExitStack() as stack:
        waiters = send_updates(stack, cluster, UNREPEATABLE_UPDATE, CLIENT_COUNT, CLIENT_COUNT)
        assert count_outcomes(cluster, waiters) == {None: CLIENT_COUNT}
        # The logins have spread the first updates over time. These start together.
        for index, waiter in enumerate(waiters):
            waiter.send_query(UNREPEATABLE_UPDATE.format(index).encode())
        assert set(map(receive_outcome, waiters)) == {None}
