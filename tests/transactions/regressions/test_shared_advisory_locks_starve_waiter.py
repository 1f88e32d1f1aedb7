"""A request for a shared advisory lock must queue behind an exclusive request that waits on another node."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

WORKER_COUNT = 8
HOLD_SECONDS = 0.1
WAITER_COUNT_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(computes=2)


def check_exclusive_lock_is_granted(exclusive_url: str, shared_url: str) -> None:
    stop_event = threading.Event()

    def run_worker(index: int) -> None:
        with psycopg.connect(shared_url, autocommit=True) as connection:
            while not stop_event.is_set():
                with connection.transaction():
                    connection.execute("SELECT pg_advisory_xact_lock_shared(1)")
                    # Different durations keep the workers from releasing the lock at the same time.
                    time.sleep(HOLD_SECONDS * (1 + index / WORKER_COUNT))

    with ThreadPoolExecutor(WORKER_COUNT) as executor, psycopg.connect(exclusive_url, autocommit=True) as connection:
        workers = [executor.submit(run_worker, index) for index in range(WORKER_COUNT)]
        try:
            time.sleep(2)
            connection.execute("SET lock_timeout = '15s'")
            connection.execute("SELECT pg_advisory_xact_lock(1)")
        finally:
            stop_event.set()
        for worker in workers:
            worker.result()


def check_try_lock_is_refused(exclusive_url: str, shared_url: str) -> None:
    with (
        psycopg.connect(exclusive_url, autocommit=True) as waiter,
        psycopg.connect(exclusive_url, autocommit=True) as monitor,
        psycopg.connect(shared_url, autocommit=True) as connection,
        ThreadPoolExecutor(1) as executor,
        psycopg.connect(shared_url) as holder,
    ):
        holder.execute("SELECT pg_advisory_xact_lock_shared(2)")
        executor.submit(waiter.execute, "SELECT pg_advisory_xact_lock(2)")
        wait_until(lambda: monitor.execute(WAITER_COUNT_QUERY).fetchall() == [(1,)], "the exclusive request", 30)
        assert connection.execute("SELECT pg_try_advisory_xact_lock_shared(2)").fetchall() == [(False,)]


def check_cycle_reorders_queue(exclusive_url: str, shared_url: str) -> None:
    with (
        psycopg.connect(exclusive_url, autocommit=True) as waiter,
        psycopg.connect(exclusive_url, autocommit=True) as monitor,
        psycopg.connect(shared_url) as holder,
        psycopg.connect(shared_url) as follower,
        ThreadPoolExecutor(3) as executor,
    ):
        holder.execute("SELECT pg_advisory_xact_lock_shared(3)")
        follower.execute("SET lock_timeout = '30s'; SELECT pg_advisory_xact_lock(4)")
        requests = [executor.submit(waiter.execute, "SELECT pg_advisory_xact_lock(3)")]
        wait_until(lambda: monitor.execute(WAITER_COUNT_QUERY).fetchall() == [(1,)], "the exclusive request", 30)
        requests.append(executor.submit(follower.execute, "SELECT pg_advisory_xact_lock_shared(3); COMMIT"))
        requests.append(executor.submit(holder.execute, "SELECT pg_advisory_xact_lock(4); COMMIT"))
        assert [request.exception() for request in requests] == [None] * 3


CHECKS = [check_exclusive_lock_is_granted, check_try_lock_is_refused, check_cycle_reorders_queue]


@pytest.mark.parametrize("run_check", CHECKS)
def test_shared_holders_on_other_node(cluster, run_check):
    run_check(cluster.get_postgres_url(0), cluster.get_postgres_url(1))


@pytest.mark.parametrize("run_check", CHECKS)
def test_shared_holders_on_same_node_control(cluster, run_check):
    run_check(cluster.get_postgres_url(0), cluster.get_postgres_url(0))


@pytest.mark.parametrize("run_check", CHECKS)
def test_stock_postgres_control(run_check):
    with run_stock_postgres() as url:
        run_check(url, url)
