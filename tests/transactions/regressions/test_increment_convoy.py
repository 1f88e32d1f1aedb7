"""Increments that a long lock has blocked must run as increments again. Exclusive locks would block the next ones."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest

from faults.fast_paths import FastPathMeter
from harness import Cluster, wait_until
from harness.pending_queries import receive_outcome, send_queries

XFAIL_REASON = (
    "other: After a lock of over a second on a hot row, its waiting increments run one at a time with exclusive locks. "
    "Over a slow network they can delay the next increments in turn, which cuts the row's rate until its load falls."
)
CLIENT_COUNT = 40
MAX_REQUESTS_PER_ROW = 8
SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE products (id int PRIMARY KEY, price int, sale_count int); INSERT INTO products VALUES (1, 5, 0);
    CREATE TABLE sales (price int);
    CREATE FUNCTION sell() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO sales SELECT price FROM products WHERE id = 1;
        UPDATE products SET sale_count = sale_count + 1 WHERE id = 1;
        RETURN 1;
    END $$"""
UPDATE = b"UPDATE products SET sale_count = sale_count + 1 WHERE id = 1 RETURNING id"
CALL = b"SELECT sell()"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster: Callable[..., Cluster]) -> Cluster:
    return start_shared_cluster(computes=1)


@pytest.fixture
def stack(cluster: Cluster) -> Iterator[ExitStack]:
    cluster.query(SCHEMA)
    cluster.query("SELECT * FROM products WHERE id = 1")
    with ExitStack() as stack:
        yield stack


def count_discarded_attempts(cluster: Cluster) -> float:
    return cluster.get_metrics("compute-0").get("waterline_compute_discarded_attempts_total", 0)


def count_increment_commits(cluster: Cluster) -> int:
    return FastPathMeter(cluster).read_counters("compute-0")["increment_commit"]


def count_listed_waits(cluster: Cluster) -> int:
    return len(cluster.query("SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'"))


@pytest.mark.xfail(reason=XFAIL_REASON, raises=AssertionError)
@pytest.mark.parametrize("statement", [UPDATE, CALL], ids=["update", "call"])
def test_few_waiters_lock_the_row_exclusively(cluster: Cluster, stack: ExitStack, statement: bytes) -> None:
    holder = stack.enter_context(cluster.connect_postgres())
    with holder.transaction():
        holder.execute("SELECT FROM products FOR UPDATE")
        old_discarded_count, old_commit_count = count_discarded_attempts(cluster), count_increment_commits(cluster)
        waiters = send_queries(stack, cluster, statement, CLIENT_COUNT)
        wait_until(lambda: count_discarded_attempts(cluster) - old_discarded_count >= CLIENT_COUNT, "the expiries")
        wait_until(lambda: count_listed_waits(cluster) >= 1, "the lock waits")
    assert list(map(receive_outcome, waiters)) == [b"1"] * CLIENT_COUNT
    assert cluster.query("SELECT sale_count FROM products") == [(CLIENT_COUNT,)]
    assert cluster.query("SELECT count(*) FROM sales") == [(CLIENT_COUNT if statement == CALL else 0,)]
    assert count_increment_commits(cluster) - old_commit_count >= CLIENT_COUNT - MAX_REQUESTS_PER_ROW


@pytest.mark.parametrize(("parameter", "sqlstate"), [("lock_timeout", b"55P03"), ("statement_timeout", b"57014")])
def test_every_waiter_obeys_its_timeout(cluster: Cluster, stack: ExitStack, parameter: str, sqlstate: bytes) -> None:
    holder = stack.enter_context(cluster.connect_postgres())
    with holder.transaction():
        holder.execute("SELECT FROM products FOR UPDATE")
        waiters = send_queries(stack, cluster, CALL, CLIENT_COUNT, options=f"-c {parameter}=1s")
        assert set(map(receive_outcome, waiters)) == {sqlstate}
    assert cluster.query("SELECT sale_count FROM products FOR UPDATE") == [(0,)]


def test_waiter_outlasts_the_canceled_ones(cluster: Cluster, stack: ExitStack) -> None:
    holder = stack.enter_context(cluster.connect_postgres())
    with holder.transaction():
        holder.execute("SELECT FROM products FOR UPDATE")
        old_discarded_count = count_discarded_attempts(cluster)
        canceled_waiters = send_queries(stack, cluster, CALL, 3)
        wait_until(lambda: count_discarded_attempts(cluster) - old_discarded_count >= 3, "the expiries")
        [waiter] = send_queries(stack, cluster, CALL, 1)
        wait_until(lambda: count_discarded_attempts(cluster) - old_discarded_count >= 4, "the last expiry")
        for canceled_waiter in canceled_waiters:
            canceled_waiter.get_cancel().cancel()
        assert set(map(receive_outcome, canceled_waiters)) == {b"57014"}
    assert receive_outcome(waiter) == b"1"
    assert cluster.query("SELECT sale_count FROM products FOR UPDATE") == [(1,)]
