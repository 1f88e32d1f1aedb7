"""Analysts who stop fetching their results must not stop the queries of PostgreSQL's clients."""

from contextlib import ExitStack, contextmanager

from harness.offload import fetch_offloaded
from harness.polling import wait_until

ROW_COUNT = 300_000
# Of each admission queue.
SLOT_COUNT = 8
SCHEMA = f"""
    CREATE TABLE orders (id integer PRIMARY KEY, total integer, note text);
    INSERT INTO orders SELECT id, 2, repeat(md5(id::text), 8) FROM generate_series(1, {ROW_COUNT}) AS id;
    ANALYZE orders
"""
REPORT = "SELECT sum(total) FROM orders"


@contextmanager
def open_idle_cursors(start_cluster, sql):
    """Yields the cluster, a PostgreSQL connection, and cursors that have each fetched one row."""
    cluster = start_cluster(computes=1)
    cluster.query(SCHEMA)
    cluster.tier()
    # The queue depends on the estimated rows, which come from the files.
    wait_until(lambda: f"file_rows={ROW_COUNT}" in str(cluster.query("EXPLAIN TABLE orders", "query-server")), "files")
    with ExitStack() as stack:
        cursors = [
            stack.enter_context(stack.enter_context(cluster.connect_query_server()).cursor()) for _ in range(SLOT_COUNT)
        ]
        for cursor in cursors:
            cursor.execute(sql)
            cursor.fetchone()
        yield cluster, stack.enter_context(cluster.connect_postgres(options="-c statement_timeout=40s")), cursors


def test_query_server_answers_beside_eight_idle_cursors(start_cluster):
    with open_idle_cursors(start_cluster, "SELECT * FROM orders") as (cluster, connection, cursors):
        assert fetch_offloaded(cluster, connection, REPORT) == [(2 * ROW_COUNT,)]
        assert cluster.query(REPORT, "query-server") == [(2 * ROW_COUNT,)]
        assert len(cursors[0].fetchall()) == ROW_COUNT - 1


def test_query_server_answers_if_idle_cursors_fill_the_long_queue(start_cluster):
    with open_idle_cursors(start_cluster, "TABLE orders UNION ALL TABLE orders") as (cluster, connection, _):
        long_report = f"{REPORT} JOIN (SELECT id FROM orders UNION ALL SELECT id FROM orders) AS copies USING (id)"
        assert fetch_offloaded(cluster, connection, long_report) == [(4 * ROW_COUNT,)]
