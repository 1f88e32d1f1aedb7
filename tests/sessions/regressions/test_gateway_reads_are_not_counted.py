"""`pg_stat_user_tables.idx_scan` must count every read by primary key."""

import time

from harness import Cluster

READ_COUNT = 500
FLUSH_TIMEOUT_SECONDS = 60


def test_reads_by_key_are_counted(cluster: Cluster) -> None:
    with cluster.connect_postgres() as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY, total int)")
        connection.execute("INSERT INTO orders SELECT id, 0 FROM generate_series(1, 5000) AS id")
        connection.execute("ANALYZE orders")
        for row_id in range(READ_COUNT):
            connection.execute(f"SELECT total FROM orders WHERE id = {row_id + 1}".encode())
        query = "SELECT idx_scan FROM pg_stat_user_tables WHERE relname = 'orders'"
        deadline = time.monotonic() + FLUSH_TIMEOUT_SECONDS
        while (scan_count := connection.execute(query).fetchall()[0][0]) < READ_COUNT and time.monotonic() < deadline:
            time.sleep(0.5)
        assert scan_count == READ_COUNT
