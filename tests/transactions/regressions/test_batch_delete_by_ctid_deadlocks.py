"""Sessions that run the same `DELETE ... WHERE ctid IN (...)` on the same rows must lock them in one order."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness.polling import wait_until
from harness.stock_postgres import run_stock_postgres

WORKER_COUNT = 3
WAITER_COUNT_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
EXPECTED_RESULTS = ["DELETE 0", "DELETE 0", "DELETE 100"]


def run_batch_deletes(url: str, column: str) -> list[str]:
    """Returns the workers' command tags or SQLSTATEs. A holder of row locks makes them start together."""

    def delete_batch() -> str:
        with psycopg.connect(url, autocommit=True) as connection:
            try:
                statement = f"DELETE FROM events WHERE {column} IN (SELECT {column} FROM events ORDER BY id LIMIT 100)"
                return str(connection.execute(statement).statusmessage)
            except psycopg.Error as error:
                return str(error.sqlstate)

    with (
        ThreadPoolExecutor(WORKER_COUNT) as executor,
        psycopg.connect(url, autocommit=True) as monitor,
        psycopg.connect(url) as holder,
    ):
        monitor.execute("DROP TABLE IF EXISTS events; CREATE TABLE events (id int PRIMARY KEY)")
        monitor.execute("INSERT INTO events SELECT generate_series(1, 10000); ANALYZE events")
        holder.execute("SELECT FROM events WHERE id <= 100 FOR UPDATE")
        workers = [executor.submit(delete_batch) for _ in range(WORKER_COUNT)]
        wait_until(lambda: monitor.execute(WAITER_COUNT_QUERY).fetchall() == [(WORKER_COUNT,)], "the row waits", 30)
        holder.rollback()
        return sorted(worker.result() for worker in workers)


def test_batch_delete_by_ctid(shared_cluster):
    assert run_batch_deletes(shared_cluster.get_postgres_url(), "ctid") == EXPECTED_RESULTS


def test_batch_delete_by_primary_key_control(shared_cluster):
    assert run_batch_deletes(shared_cluster.get_postgres_url(), "id") == EXPECTED_RESULTS


def test_stock_postgres_control():
    with run_stock_postgres() as url:
        assert run_batch_deletes(url, "ctid") == EXPECTED_RESULTS
