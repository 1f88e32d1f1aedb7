"""Analysts who stop fetching their results must not stop the queries of PostgreSQL's clients."""

from contextlib import ExitStack, contextmanager

from harness.offload import explain_offload, fetch_offloaded

ROW_COUNT = 300_000
SCHEMA = f"""
    CREATE TABLE orders (id integer PRIMARY KEY, total integer, note text);
    INSERT INTO orders SELECT id, 2, repeat(md5(id::text), 8) FROM generate_series(1, {ROW_COUNT}) AS id;
    ANALYZE orders
"""
REPORT = "SELECT sum(total) FROM orders"


@contextmanager
def open_idle_cursors(start_cluster, cursor_count):
    """Yields the cluster, a PostgreSQL connection, and cursors that have each fetched one row."""
    cluster = start_cluster(computes=1)
    cluster.query(SCHEMA)
    cluster.tier()
    with ExitStack() as stack:
        cursors = [
            stack.enter_context(stack.enter_context(cluster.connect_query_server()).cursor())
            for _ in range(cursor_count)
        ]
        for cursor in cursors:
            cursor.execute("SELECT * FROM orders")
            cursor.fetchone()
        yield cluster, stack.enter_context(cluster.connect_postgres(options="-c statement_timeout=40s")), cursors


def test_query_server_answers_beside_eight_idle_cursors(start_cluster):
    with open_idle_cursors(start_cluster, 8) as (cluster, connection, cursors):
        assert fetch_offloaded(cluster, connection, REPORT) == [(2 * ROW_COUNT,)]
        assert cluster.query(REPORT, "query-server") == [(2 * ROW_COUNT,)]
        assert len(cursors[0].fetchall()) == ROW_COUNT - 1


def test_query_runs_locally_if_idle_cursors_fill_the_queue(start_cluster):
    with open_idle_cursors(start_cluster, 24) as (_, connection, _):
        assert connection.execute(REPORT).fetchall() == [(2 * ROW_COUNT,)]
        assert "not admitted" in str(explain_offload(connection, REPORT).reason)
