"""A client that has stopped reading must not block DDL on a table that it has never used."""

import time
from contextlib import ExitStack

import psycopg
import pytest

from harness import wire
from harness.stock_postgres import run_stock_postgres

# Each client blocks the DDL unless its socket fills within the last part of a reply.
CLIENT_COUNT = 3
ROW_COUNT = 100


def get_ddl_error(url: str) -> str | None:
    with psycopg.connect(url, autocommit=True) as admin, ExitStack() as stack:
        admin.execute("CREATE TABLE colors (name text)")
        for index in range(CLIENT_COUNT):
            admin.execute(f"CREATE TABLE orders_{index} AS SELECT generate_series(1, {ROW_COUNT}) AS version")
        for index in range(CLIENT_COUNT):
            client = stack.enter_context(wire.WireClient(url))
            client.log_in()
            # Each reply has about 200 kB.
            sql = f"UPDATE orders_{index} SET version = version + 1 RETURNING repeat('x', 2000)"
            client.socket.sendall(wire.build_query(sql) * 200)
        time.sleep(5)
        admin.execute("SET statement_timeout = '20s'")
        try:
            admin.execute("CREATE INDEX ON colors (name)")
        except psycopg.Error as error:
            return f"{error.sqlstate}: {error}"
    return None


@pytest.mark.xfail(reason="known issue", strict=True)
def test_ddl_does_not_wait_for_an_unrelated_client(start_cluster):
    assert get_ddl_error(start_cluster().get_postgres_url()) is None


def test_ddl_does_not_wait_for_an_unrelated_client_control(start_cluster):
    with run_stock_postgres() as url:
        assert get_ddl_error(url) is None
    url = start_cluster({"compute.postgres_settings": ["waterline.enable_deferred_commit = off"]}).get_postgres_url()
    assert get_ddl_error(url) is None
