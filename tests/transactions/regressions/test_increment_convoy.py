"""Increments that a long lock has blocked take exclusive locks. The next ones must not queue behind them."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest

from faults.fast_paths import FastPathMeter
from harness import Cluster, wait_until
from harness.pending_queries import count_finished, receive_outcome, send_queries

CLIENT_COUNT = 40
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


def count_mark_waits(cluster: Cluster) -> float:
    metrics = map(cluster.get_metrics, cluster.get_node_names("log"))
    return sum(each.get("waterline_log_mark_waits_total", 0) for each in metrics)


@pytest.mark.parametrize("statement", [UPDATE, CALL], ids=["update", "call"])
def test_increment_passes_the_queue_of_expired_ones(cluster: Cluster, stack: ExitStack, statement: bytes) -> None:
    holder = stack.enter_context(cluster.connect_postgres())
    sale_count = 0

    def try_pass_queue() -> bool:
        """Returns False if the machine was so slow that the last increment expired too."""
        nonlocal sale_count
        holder.execute("SELECT * FROM products WHERE id = 1")
        with ExitStack() as attempt_stack:
            with holder.transaction():
                holder.execute("SELECT FROM products FOR UPDATE")
                old_commit_count = count_increment_commits(cluster)
                waiters = send_queries(attempt_stack, cluster, statement, 1)
                wait_until(lambda: count_listed_waits(cluster) >= 1, "the expiry")
                # This one keeps the row once it gets it, so an increment that is behind it cannot end.
                [block] = send_queries(attempt_stack, cluster, b"BEGIN; SELECT 1 FROM products FOR UPDATE", 1)
                wait_until(lambda: count_listed_waits(cluster) >= 2, "the wait of the block")
                old_wait_count = count_mark_waits(cluster)
                [last_waiter] = send_queries(attempt_stack, cluster, statement, 1)
                wait_until(
                    lambda: count_mark_waits(cluster) > old_wait_count or count_listed_waits(cluster) >= 3, "the wait"
                )
            assert receive_outcome(block) == b"1"
            wait_until(lambda: count_finished([last_waiter]) or count_listed_waits(cluster), "the last increment")
            has_passed = count_finished([last_waiter]) == 1 and count_increment_commits(cluster) > old_commit_count
            block.exec_(b"COMMIT")
            assert list(map(receive_outcome, [*waiters, last_waiter])) == [b"1", b"1"]
        sale_count += 2
        return has_passed

    wait_until(try_pass_queue, "an increment that passes the queue")
    assert cluster.query("SELECT sale_count FROM products") == [(sale_count,)]
    assert cluster.query("SELECT count(*) FROM sales") == [(sale_count if statement == CALL else 0,)]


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
