"""A later statement of one message must read the sequence state that other sessions have committed since."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, wait_until

# Hands the numbering over to a new sequence while the table's writers are locked out.
MIGRATION = "BEGIN; {first}; LOCK TABLE orders; SELECT setval('new_ids', last_value) FROM orders_id_seq; COMMIT"


def check_handover(cluster: Cluster, first_statement: str) -> None:
    cluster.query("CREATE TABLE orders (id serial PRIMARY KEY); CREATE SEQUENCE new_ids")
    cluster.query("INSERT INTO orders DEFAULT VALUES")
    with ThreadPoolExecutor() as pool, cluster.connect_postgres() as writer:
        writer.execute("BEGIN; INSERT INTO orders DEFAULT VALUES")
        migration = pool.submit(cluster.query, MIGRATION.format(first=first_statement))
        wait_until(lambda: cluster.query("SELECT 1 FROM pg_locks WHERE NOT granted"), "a lock wait")
        writer.execute("INSERT INTO orders SELECT FROM generate_series(1, 100); COMMIT")
        migration.result(60)
    [(next_id, max_id)] = cluster.query("SELECT nextval('new_ids'), max(id) FROM orders")
    assert next_id > max_id


@pytest.mark.xfail(reason="known issue", strict=True)
def test_last_value_after_lock_wait(cluster: Cluster):
    check_handover(cluster, "SELECT last_value FROM orders_id_seq")


def test_last_value_after_lock_wait_control(cluster: Cluster):
    check_handover(cluster, "SELECT 1")
