"""A statement's `statement_timeout` excludes its upload and the earlier statements of its batch, as in PostgreSQL."""

import time
from collections.abc import Iterator

import pytest

from harness import Cluster, wire
from harness.stock_postgres import run_stock_postgres
from harness.wire import SYNC, WireClient, build_bind, build_execute, build_parse, build_query

pytestmark = pytest.mark.timing

TIMEOUT_SECONDS = 2
SET_TIMEOUT = f"SET statement_timeout = '{TIMEOUT_SECONDS}s'"


def list_errors(messages) -> list[str]:
    return [wire.parse_error(body)["M"] for tag, body in messages if tag == b"E"]


def run_checked(client: WireClient, sql: str) -> None:
    assert list_errors(client.exchange_messages(build_query(sql))) == []


def run_after_slow_upload(url: str) -> list[str]:
    with WireClient(url) as client:
        client.log_in()
        run_checked(client, SET_TIMEOUT)
        query = build_query(f"SELECT length('{'x' * 3_000_000}')")
        client.socket.sendall(query[:2_000_000])
        time.sleep(1.5 * TIMEOUT_SECONDS)
        return list_errors(client.exchange_messages(query[2_000_000:]))


def run_after_slow_commit(url: str) -> list[str]:
    with WireClient(url) as client:
        client.log_in()
        # The COMMIT waits for the other transaction's equal key.
        run_checked(client, "CREATE TABLE keys (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
        run_checked(client, SET_TIMEOUT)
        with WireClient(url) as holder:
            holder.log_in()
            run_checked(holder, "BEGIN; INSERT INTO keys VALUES (1)")
            run_checked(client, "BEGIN; INSERT INTO keys VALUES (1)")
            client.socket.sendall(build_query("COMMIT; SELECT 1"))
            time.sleep(1.5 * TIMEOUT_SECONDS)
            run_checked(holder, "ROLLBACK")
        return list_errors(client.read_until())


def run_after_resumed_portal(url: str) -> list[str]:
    seconds = 0.6 * TIMEOUT_SECONDS
    with WireClient(url) as client:
        client.log_in()
        run_checked(client, f"{SET_TIMEOUT}; BEGIN")
        parse = build_parse("", f"SELECT pg_sleep(n * {seconds}) FROM generate_series(0, 1) AS n")
        client.exchange_messages(parse + build_bind("", portal="rows") + build_execute("rows", 1) + SYNC)
        call = build_parse("", f"SELECT pg_sleep({seconds})") + build_bind("") + build_execute()
        return list_errors(client.exchange_messages(build_execute("rows") + call + SYNC))


SCENARIOS = [run_after_slow_upload, run_after_slow_commit, run_after_resumed_portal]


@pytest.fixture(scope="module")
def stock_url() -> Iterator[str]:
    with run_stock_postgres() as url:
        yield url


@pytest.mark.parametrize("run_scenario", SCENARIOS)
def test_statement_has_its_whole_timeout(shared_cluster: Cluster, run_scenario):
    assert run_scenario(shared_cluster.get_postgres_url()) == []


@pytest.mark.parametrize("run_scenario", SCENARIOS)
def test_statement_has_its_whole_timeout_control(stock_url: str, run_scenario):
    assert run_scenario(stock_url) == []
