"""In an outage of the object store, cold reads must not keep statements on hot rows from running."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness.oracle import run_statement

# The default, 1,000, needs 170 cold reads a second.
MAX_BACKEND_COUNT = 20
REFUND_CLIENT_COUNT = 10 * MAX_BACKEND_COUNT
HISTORY_ROW_COUNT = 100_000
SCHEMA = f"""
    CREATE TABLE history (id integer PRIMARY KEY, refunded integer);
    INSERT INTO history SELECT generate_series(1, {HISTORY_ROW_COUNT}), 0
"""


@pytest.mark.timeout(180, func_only=True)
def test_new_orders_continue_beside_many_cold_reads(start_cluster):
    settings = {"settings.max_backends": MAX_BACKEND_COUNT, "settings.max_resident_table_rows": 0}
    cluster = start_cluster(settings, computes=1)
    cluster.query(SCHEMA)
    cluster.tier(evict=True)
    cluster.query("CREATE TABLE orders (id integer PRIMARY KEY); INSERT INTO orders VALUES (0)")
    is_finished, has_failed_refund = threading.Event(), threading.Event()

    def refund_old_orders(connection):
        with connection:
            while not is_finished.is_set():
                order_id = random.randint(1, HISTORY_ROW_COUNT)
                try:
                    connection.execute("UPDATE history SET refunded = refunded + 1 WHERE id = %s", (order_id,))
                except psycopg.OperationalError:
                    has_failed_refund.set()

    refund_connections = [cluster.connect_postgres() for _ in range(REFUND_CLIENT_COUNT)]
    with cluster.connect_postgres() as connection, ThreadPoolExecutor(REFUND_CLIENT_COUNT) as executor:
        connection.execute("SET statement_timeout = '10s'")
        cluster.kill_node("object-store")
        try:
            for refund_connection in refund_connections:
                executor.submit(refund_old_orders, refund_connection)
            assert has_failed_refund.wait(60)
            for order_id in range(1, 4):
                assert run_statement(connection, f"INSERT INTO orders VALUES ({order_id})").sqlstate is None
        finally:
            is_finished.set()
            # This ends the queued refunds, for which the executor waits.
            cluster.kill_node("compute-0")
