"""`pg_try_advisory_lock_shared` fails while an exclusive request is queued on any node."""

import psycopg
import pytest

from harness import Cluster
from harness.blocked_statement import wait_for_lock_wait
from harness.pending_queries import receive_outcome
from harness.stock_postgres import run_stock_postgres

XFAIL_REASON = (
    "other: `pg_try_advisory_lock_shared` returns true although an exclusive request is queued, if that request and "
    "the shared holder are both on one other node."
)


def check_lock_is_refused(holder_url: str, contender_url: str) -> None:
    with psycopg.connect(holder_url, autocommit=True) as waiter:
        with (
            psycopg.connect(holder_url, autocommit=True) as holder,
            psycopg.connect(contender_url, autocommit=True) as contender,
        ):
            holder.execute("SELECT pg_advisory_lock_shared(1)")
            waiter.pgconn.send_query(b"SET lock_timeout = '60s'; SELECT pg_advisory_lock(1)")
            wait_for_lock_wait(holder_url, waiter)
            rows = contender.execute("SELECT pg_try_advisory_lock_shared(1)").fetchall()
        receive_outcome(waiter.pgconn)
    assert rows == [(False,)]


@pytest.mark.xfail(reason=XFAIL_REASON, strict=False)
def test_try_lock_behind_remote_waiter(cluster: Cluster) -> None:
    check_lock_is_refused(cluster.get_postgres_url(0), cluster.get_postgres_url(1))


def test_try_lock_behind_waiter_control() -> None:
    with run_stock_postgres() as url:
        check_lock_is_refused(url, url)
