"""The functions `pg_stat_get_backend_*` list every session, as `pg_stat_activity` does."""

from contextlib import ExitStack

import psycopg
import pytest

from harness.stock_postgres import run_stock_postgres

LIST_PIDS = "SELECT pg_stat_get_backend_pid(id) FROM pg_stat_get_backend_idset() id"


def check_sessions_are_listed(url: str) -> None:
    with ExitStack() as stack:
        connections = [stack.enter_context(psycopg.connect(url, autocommit=True)) for _ in range(3)]
        listed_pids = {pid for (pid,) in connections[0].execute(LIST_PIDS)}
        assert {connection.info.backend_pid for connection in connections} <= listed_pids


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="other: The functions `pg_stat_get_backend_*` describe backends, not sessions, so they omit idle sessions.",
)
def test_sessions_are_listed(shared_cluster) -> None:
    check_sessions_are_listed(shared_cluster.get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_sessions_are_listed(url)
