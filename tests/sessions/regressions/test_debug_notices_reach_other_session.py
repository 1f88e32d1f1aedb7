"""A session's `client_min_messages` must not apply to the next session on its backend."""

import psycopg

from harness.stock_postgres import run_stock_postgres


def collect_notices(url: str) -> list[str | None]:
    notices: list[str | None] = []
    with psycopg.connect(url, autocommit=True) as debugger, psycopg.connect(url, autocommit=True) as observer:
        observer.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        debugger.execute("SET client_min_messages = debug5")
        debugger.execute("SET client_encoding = latin1")
        for _ in range(5):
            debugger.execute("SELECT now()")
            observer.execute("SELECT now()")
    return notices


def test_other_session_gets_no_notice(start_cluster) -> None:
    cluster = start_cluster({"settings.backend_pool_size": 1}, computes=1)
    assert collect_notices(cluster.get_postgres_url()) == []


def test_other_session_gets_no_notice_control() -> None:
    with run_stock_postgres() as url:
        assert collect_notices(url) == []
