"""While tiering is paused, a large write must be refused or stored. Either way hot rows stay readable."""

import os
from contextlib import suppress

import psycopg
import pytest

from harness import wait_until

SCHEMA = """
    CREATE TABLE imports (id bigserial PRIMARY KEY, payload bytea);
    INSERT INTO imports (payload) VALUES ('')
"""
ROW_BYTES = 8000


def copy_rows(connection, mib):
    with connection.cursor().copy("COPY imports (payload) FROM STDIN (FORMAT binary)") as copy:
        for _ in range((mib << 20) // ROW_BYTES):
            copy.write_row((os.urandom(ROW_BYTES),))


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster({"pageserver.disk_budget": "24MiB"}, log_nodes=1, page_servers=2, computes=1)
    cluster.query(SCHEMA)
    return cluster


def count_rows(connection, table):
    return connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0]


@pytest.mark.timeout(300, func_only=True)
@pytest.mark.parametrize("paused_node", ["object-store", "transcoder-0"])
def test_hot_rows_are_readable_after_a_copy_beyond_the_budget(small_cluster, paused_node):
    small_cluster.query("CREATE TABLE recent_orders AS SELECT generate_series(1, 3) AS id")
    with small_cluster.connect_postgres(options="-c statement_timeout=90s") as connection:
        row_count = 1
        small_cluster.pause_node(paused_node)
        try:
            with suppress(psycopg.errors.DiskFull):
                copy_rows(connection, 50)
                row_count += (50 << 20) // ROW_BYTES
            connection.execute("INSERT INTO recent_orders VALUES (4)")
            assert count_rows(connection, "recent_orders") == 4
        finally:
            small_cluster.resume_node(paused_node)
        small_cluster.tier()
        assert count_rows(connection, "imports") == row_count


@pytest.mark.timeout(300, func_only=True)
def test_copy_beyond_the_budget_is_refused_without_a_transcoder(small_cluster):
    small_cluster.kill_node("transcoder-0")
    wait_until(lambda: small_cluster.get_metrics("log-0")["waterline_log_tiering_stopped"], "the log's detection")
    with small_cluster.connect_postgres(options="-c statement_timeout=90s") as connection:
        with pytest.raises(psycopg.errors.DiskFull, match="no transcoder is running"):
            copy_rows(connection, 50)
        connection.execute("INSERT INTO imports (payload) VALUES ('')")
        assert count_rows(connection, "imports") == 2


@pytest.mark.timeout(300, func_only=True)
def test_hot_rows_are_readable_after_a_copy_that_needs_an_eviction(small_cluster):
    with small_cluster.connect_postgres(options="-c statement_timeout=90s") as connection:
        for _ in range(4):
            copy_rows(connection, 5)
            small_cluster.tier()
        small_cluster.query("CREATE TABLE recent_orders AS SELECT generate_series(1, 3) AS id")
        small_cluster.pause_node("object-store")
        try:
            copy_rows(connection, 10)
            assert count_rows(connection, "recent_orders") == 3
        finally:
            small_cluster.resume_node("object-store")
