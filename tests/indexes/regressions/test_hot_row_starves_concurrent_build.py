"""A concurrent index build must complete while transactions queue for one row of its table."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until
from harness.sessions import Session, get_summary, open_sessions

LOCK_SECONDS = 0.05
STATEMENTS = ["CREATE INDEX CONCURRENTLY ON products (price)", "REINDEX INDEX CONCURRENTLY by_price"]


def build_index_beside_writers(cluster: Cluster, statement: str, product_ids: list[int]) -> None:
    stop_event = threading.Event()

    def run_writer(session: Session, product_id: int) -> None:
        while not stop_event.is_set():
            session.run_checked(f"BEGIN; SELECT stock FROM products WHERE id = {product_id} FOR UPDATE")
            stop_event.wait(LOCK_SECONDS)
            session.run_checked(f"UPDATE products SET stock = stock - 1 WHERE id = {product_id}; COMMIT")

    with open_sessions(cluster, 0, 0, 0, 0) as (migration, *sessions), ThreadPoolExecutor(3) as executor:
        migration.run_checked("CREATE TABLE products (id int PRIMARY KEY, price int, stock int)")
        migration.run_checked("INSERT INTO products SELECT generate_series(1, 3), 10, 100000")
        migration.run_checked("CREATE INDEX by_price ON products (price); SET statement_timeout = '20s'")
        writers = [executor.submit(run_writer, *arguments) for arguments in zip(sessions, product_ids, strict=True)]
        try:
            stop_event.wait(0.5)
            migration.run_checked(statement)
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


@pytest.mark.parametrize("statement", STATEMENTS)
def test_writers_of_one_row(shared_cluster: Cluster, statement: str):
    build_index_beside_writers(shared_cluster, statement, [1, 1, 1])


@pytest.mark.parametrize("statement", STATEMENTS)
def test_writers_of_missing_row_control(shared_cluster: Cluster, statement: str):
    build_index_beside_writers(shared_cluster, statement, [4, 4, 4])


def test_deadlock_with_row_holder_is_detected(shared_cluster: Cluster):
    with open_sessions(shared_cluster, 0, 0) as (migration, holder):
        holder.run_checked("""CREATE TABLE products (id int PRIMARY KEY, price int);
            INSERT INTO products SELECT id, id FROM generate_series(1, 1500) AS id;
            CREATE FUNCTION wait_at_first_row(price int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
                'BEGIN IF price = 1 THEN PERFORM pg_advisory_xact_lock(1500); END IF; RETURN price; END';
            SELECT pg_advisory_lock(1500)""")
        build = migration.start("CREATE INDEX CONCURRENTLY ON products (wait_at_first_row(price))")
        wait_query = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {migration.pid}"
        wait_until(lambda: shared_cluster.query(wait_query) == [("advisory",)], "the build's first row")
        holder.run_checked("BEGIN; SELECT FROM products WHERE id = 1500 FOR UPDATE; SELECT pg_advisory_unlock(1500)")
        table_lock_result = holder.run("LOCK TABLE products IN SHARE UPDATE EXCLUSIVE MODE")
        holder.run_checked("ROLLBACK")
        assert (table_lock_result, get_summary(build)) in [("LOCK TABLE", "40P01"), ("40P01", "CREATE INDEX")]
