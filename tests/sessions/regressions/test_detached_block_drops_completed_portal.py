"""An unnamed portal that has run to completion must last until the end of its transaction block."""

import pytest

from harness.notifications import connect_client
from harness.stock_postgres import run_stock_postgres
from harness.wire import SYNC, build_bind, build_execute, build_parse


def check_portal_outlasts_batch(url: str) -> None:
    with connect_client(url, "BEGIN") as client:
        client.exchange_messages(build_parse("", "SELECT 1") + build_bind("") + build_execute() + SYNC)
        # With `max_backends = 1`, this query runs only after the block has been detached.
        with connect_client(url, "SELECT"):
            replies = client.exchange_messages(build_execute() + SYNC)
    assert replies == [(b"C", b"SELECT 0\0"), (b"Z", b"T")], str(replies)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="C34000"),
    reason="other: In a transaction block, an Execute of an unnamed portal that ran to completion before the last Sync "
    "fails with 34000, where PostgreSQL returns no rows.",
)
def test_portal_outlasts_batch(start_cluster) -> None:
    check_portal_outlasts_batch(start_cluster({"settings.max_backends": 1}, computes=1).get_postgres_url())


def test_stock_postgres_control() -> None:
    with run_stock_postgres() as url:
        check_portal_outlasts_batch(url)
