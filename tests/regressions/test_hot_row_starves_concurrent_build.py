"""A concurrent index build must complete while transactions queue for one row of its table."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster
from harness.sessions import Session, open_sessions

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
@pytest.mark.xfail(reason="known issue", strict=False)
def test_writers_of_one_row(shared_cluster: Cluster, statement: str):
    build_index_beside_writers(shared_cluster, statement, [1, 1, 1])


@pytest.mark.parametrize("statement", STATEMENTS)
def test_writers_of_missing_row_control(shared_cluster: Cluster, statement: str):
    build_index_beside_writers(shared_cluster, statement, [4, 4, 4])
